# A wipe after two quick committee changes halted the partition

**Found by** three independent model testers: of consensus, of operations and of backups.

**Symptom.** Two committee changes fell in one savepoint interval, and two of four members then lost their disks. They stayed in
`restoring snapshots`, and no payment succeeded.

**Cause.** A joiner refused a pivot that was two epochs old, because retired keys could have signed it. A newer savepoint needed a
batch, which needed the joiners.

**Fix.** If no offered pivot is acceptable, the joiner fetches batches backward from the highest certificate of a current committee,
and accepts a pivot on that chain of parent hashes. It uses the refill's range requests, so peers of earlier releases serve it.

A savepoint at each epoch switch was the other suggestion. I did not build it: a network that is already halted has no such
savepoint, and its tail would still [precede a trust root](restore-with-current-trust-root-halts.md).

**Tests.** `TestRestoreAfterCommitteeChangesNeedsNoQuorum` failed without the fix. `TestParentHashesAuthenticateOnlyTheAncestorsOfTheAnchor`
covers a batch that retired keys have forged.

**Cost** (by reading). In this case only, the batches after the pivot are downloaded twice, and each takes 32 bytes of memory.

`snapshot export` was [fixed later](export-refuses-savepoint-of-retired-committee.md).
