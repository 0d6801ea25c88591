# `cairn prune` failed until restarted archives had scrubbed all history

- **Found by** an independent model tester of backups.
- **How it showed.** `0 archives reported history`, while running validators pruned on the same archives' reports.
- **Cause.** `prune` and `drop` counted an archive only from batch 1, which its scrub reaches last.
- **Fix.** They count from the first batch of the log that they would delete, as a running validator does.
- **Test.** `TestArchivedHeightIgnoresBatchesBelowTheLog`.
- **Cost** (estimated). None.
