# The repetition of an interrupted `archive recover --apply` asked for an earlier time

- **Found by** an independent model tester of the recovery fixes, by reading. A package test reproduced it.
- **Symptom.** With a damaged epoch object, the repetition refused the same `--before`, and its advice gave up one more batch.
- **Cause.** A plan accepts the damage only if a valid batch is at or after `--before`. `Apply` moved that batch before the damaged object.
- **Fix.** `Apply` first moves the epoch objects that cannot be verified.
- **Test.** `TestInterruptedRecoveryWithADamagedEpochCanBeRepeated`.
- **Cost** (estimated). One more listing of each store.

## With several stores

- **Symptom.** An interruption between two stores had the same effect, if the first held the only valid copy of a segment that was damaged in the second. That segment did not have to be the last.
- **Cause.** `Apply` finished one store before it began the next.
- **Fix.** In each partition, it first moves the unverifiable segments of every store. It then moves the valid ones of all stores in one descending order, so together they never have a gap.
- **Test.** `TestRecoveryWithADamagedStoreCanBeRepeatedAfterEachMove` cancels `Apply` after each move, for four positions of the damage. Six of its 16 cases failed before.
  It replaces a test that imitated the interruption with a shorter list of stores, which no longer matches any point of `Apply`.
- **Cost** (estimated). Each discarded segment is downloaded and verified once more.
- **Rejected by reasoning.** Moving only the damage first, and then one store after the other, leaves a gap where the second store's damaged segment was.
