# A short, backdated fork was served from below the gap of a restore

- **Found by** the model that wrote [the fix for misled nodes](misled-node-keeps-forged-batches.md), by reading.
- **Symptom.** A validator that retired keys had misled restored the real state, and still served the forged batch from its log until it pruned it.
- **Cause.** Neither the fork's height nor its timestamp contradicts the current committee's certificate. Only the parent hash of the next real batch would, and the peers have pruned that.
- **Fix.** The log records a gap that a restore leaves in the file `SKIPPED`, which earlier releases ignore, if the batch before it is of a retired epoch [at that time](committee-change-hides-batches-below-a-gap.md). A validator
  answers no client from below that gap until a refill has linked the two sides. Peers still get those batches, which may be a last copy, and check them by hash.
- **Test.** `TestBackdatedForkBelowTheGapOfARestoreIsNotServed`, `TestGapOfAResetIsKnownAfterACrashUntilItIsRefilled`.
- **Cost** (estimated). An honest validator that was down during a committee change forwards the reads of its old batches. One more synced write for each restore with a gap, and each refill of one.
- **Rejected without building.** Deriving the gaps from the scrub needs no file, but would withhold every batch of a retired epoch after each start until the scrub reaches it.
- **Limit.** Gaps that an earlier release has left are not listed. An archive serves the batches below a gap, because it has one only if no node has the linking batches,
  and withholding would then take away all earlier history for good. `TestLimitArchiveServesABackdatedForkBelowBatchesThatNobodyHas` shows [that limit](../recovery-limits.md).
- **Rejected without building.** Letting an archive withhold what [a quorum of the latest committee has not extended](committee-change-hides-batches-below-a-gap.md).
  An honest archive would lose all its earlier history to clients after more than f replacements. A misled one has already indexed the fork and uploaded it to its stores, which would still serve it.
