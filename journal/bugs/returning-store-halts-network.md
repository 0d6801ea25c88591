# A store that missed a recovery halted the network

**Found by** an independent model tester of backup and restore. The store was listed again after `archive recover --apply`. Each restarted archive appended
its last, discarded segment, stopped, and passed the certificate to the validators.

**Cause.** A discarded batch has valid votes, and nothing recorded that a recovery had given it up.

**Fix.** The signed resume statement is that record. Nodes keep it in their data directories, and archives in every store. The verifier rejects a batch that is above
the named one and older than the statement, and a store's readers treat it as absent. For recoveries by earlier releases, which left no record, an
archive does not continue its log with a segment that is older than its own tip, and prefers the store that ends latest in time.

A list of discarded header hashes was rejected: the unreachable store can hold batches that the recovery never saw. So was a marker that `--apply` writes:
it has no signature, and it would condemn the live history if a disk turned up after `--apply`.

**Tests.** `TestStoreThatMissedARecoveryServesOnlyTheResumedHistory`, `TestUnsignedResumeRecordDiscardsNothing`, `TestLogIsNotContinuedWithADiscardedHistory`.

**Cost** (estimated). One atomic load for each certificate check. A starting archive makes one more listing, and reads the last segment of every store instead of one.
After a recovery each upload makes one more listing. Discarded objects stay in a store that missed `--apply`.

**Limit.** If an earlier release made the recovery, one store that mixes both histories can still mislead an archive with an empty disk.
