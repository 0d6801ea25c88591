# `cairn prune` stopped at the first batch that the archives lacked

**Found by** the model that fixed the same bug in running validators, by reading.

**How it showed.** With one old batch missing from the archives, `prune` freed nothing, although the archives held every later batch.

**Cause.** The command deleted only a prefix of the log.

**Fix.** It also deletes the later segments that enough archives hold, as a running validator does. It deletes them before it writes `RELEASED`, because the
disk may be full. After a crash between the two steps the node refills those batches. The scrubber no longer logs released batches as damaged after
a restart, which an independent model tester had noticed.

**Test.** `TestOfflinePruningContinuesAfterABatchThatNoArchiveHas`. Its first version let the archive catch up into a single segment and then deleted that, so it failed with the fix too.

**Cost** (estimated). One small write, if there is such a gap.
