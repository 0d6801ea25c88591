# A misled archive continued its fork with real segments of a shared store

- **Found by** the model that wrote the rollback of misled archives, by reading. It was then reproduced on real processes.
- **Symptom.** The archive's log held the fork, a gap and the last real segment. Its partition stopped in the replay, and it never rolled back. Without a gap, its start failed.
- **Cause.** The start compared parent hashes only if the store's last segment directly followed the log, and took a difference for a foreign store.
- **Fix.** If the log ends in a retired epoch, the start follows the stores' parent hashes from it. If they show another history, it leaves the log as it is, so that the replica finds the fork and rolls back.
- **Test.** `TestForkedLogOfARetiredEpochIsNotContinuedWithAnotherHistory`.
- **Cost** (estimated). An archive that was down during a committee change downloads the segments up to that change twice, once before it starts. If a store fails meanwhile, it catches up from peers.
- **Failed attempt.** The first version compared only the batch after the log. That misses a store with more of the fork than the log has.
- **Limit.** If no store has the linking batches, only heights and timestamps can refute the log: see [the open case](backdated-fork-survives-below-a-gap.md).
