# `archive verify` passed a store that had no batch of the period

- **Found by** an independent model tester of backups.
- **How it showed.** The daily check exited 0 with a store that was empty or ended before the day, and for a day in the future.
- **Cause.** The reader skipped a store whose last batch was below the height, and nothing compared the end of the replay with `--to`.
- **Fix.** `checkCoverage` runs before the replay. The history must reach `--from` and `--to`, and the first batch that a store lacks must be at or after `--to`. Without `--to`, it must be within two checkpoint intervals and 5 s of the last batch. `--progress-file` records only periods that every store holds.
- **Test.** `TestVerifyArchiveRequiresThePeriodInEveryStore`.
- **Cost** (estimated). A period verifies only once its last segment is uploaded, up to one checkpoint interval after `--to`.
- **Alternatives and limits.** Measuring the lag from a store's last batch was rejected: after a pause of the network, a complete store would seem hours behind.
