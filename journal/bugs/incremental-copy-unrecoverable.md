# An incremental copy of a store could not be recovered twice

**Found by** an independent model tester of backup and restore. A copy without deletions kept the segment that the first recovery had moved. The second
`archive recover` named no object, and advised giving up everything since the first disaster.

**Cause.** The reader took the first segment with valid votes.

**Fix.** The copy also has [the record of the recovery](returning-store-halts-network.md), so readers skip the discarded batches. Without a record,
as after a recovery by an earlier release, the error names both objects.

**Test.** `TestStoreThatMissedARecoveryServesOnlyTheResumedHistory` reads a store that holds both histories. The fix has no further cost.
