# A later committee change hid the batches below an old gap

- **Found by** an independent model tester of the archive fixes. It was a regression of [the fix for backdated forks](bug-backdated-fork-survives-below-a-gap.md).
- **Symptom.** A validator with the only copy of a batch below the gap of a restore gave its receipt until the next committee change, and then reported it as pruned.
- **Cause.** Each read compared the epoch before the gap with the latest epoch at the time of the read. Keys that retire after the restore cannot have forged what the log already held.
- **Fix.** A reset lists its gap only if the log's last readable batch is of a retired epoch at that time.
- **Test.** `TestLaterCommitteeChangeDoesNotHideTheBatchesBelowAGap`.
- **Cost** (estimated). A binary search of one log segment for each reset. A validator that restores across a committee change still withholds its earlier batches until the gap is refilled.
- **Open.** If no node has the gap's batches, that lasts for good, also for an only copy. Nothing on the node tells its log from a backdated fork, so serving it would bring that bug back.
  No other fix was built. `TestKnownBugRestoreAcrossACommitteeChangeWithholdsTheOnlyCopy` is expected to fail.
