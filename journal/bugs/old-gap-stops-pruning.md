# A validator with one batch that the archives lacked never pruned again

- **Found by** an independent model tester of the core.
- **How it showed.** It kept 53.7 MB of log against 0.1 MB on its peers, and the log kept growing.
- **Cause.** The log could delete only a prefix.
- **Fix.** `Log.ReleaseSegments` deletes any later segment whose batches are all archived and not needed. The file `RELEASED` lists them, so that they are neither reported as missing nor refilled, also after a restart.
- **Test.** `TestBatchThatNoArchiveHasDoesNotKeepLaterOnes`.
- **Cost** (estimated). One small synced write per deletion while such a batch exists. An earlier release ignores the file, and treats those batches like the gap of a restore.
- **Alternatives and limits.** Skipping the heights that the validator lacks itself would delete damaged last copies, and would not help with a batch that only it has. `cairn prune` still deletes only a prefix.
