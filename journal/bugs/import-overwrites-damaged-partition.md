# An import overwrote a partition with a damaged log

**Found by.** An independent model tester of the operator's tools.

**Symptom.** With one flipped bit in the last log segment, `snapshot import` exited 0, and deleted the store and the later batches
of a partition that had run.

**Cause.** A missing voting state stood for "has never run". A damaged log drops that state, and an absent log mount has none.

**Fix.** An import writes `IMPORTED-<partition>` first, and a start deletes it. Without that marker, any batch or savepoint is
refused. The check reads the log without recovering it.

**Test.** `TestImportRefusesUsedPartitionWithoutVotingState`.

**Cost.** An import that an earlier release left incomplete may need an emptied directory.

**Attempts and limits.** Testing only the damage flag was rejected: the first recovery clears it.
