# `cairn prune` deleted batches that no history store had

- **Found by** an independent model tester of backups.
- **How it showed.** With the store down at batch 91, running validators kept their logs, but `prune` cut a stopped one's log to batch 451.
- **Cause.** An archive's notice to validators holds the batches that are intact and confirmed in every store. Its status held only the intact ones, and `prune` and `drop` used that.
- **Fix.** The status has `confirmed_ranges`, and `FindArchivedHeight` intersects with them.
- **Test.** `TestArchivedHeightEndsAtTheLastBatchOfEveryStore`.
- **Cost** (estimated). An archive of the previous release with a store sends no such ranges, so it counts for `prune` and `drop` only after its upgrade.
- **Alternatives and limits.** `stored_batch_height` was rejected as a bound: it is the maximum over the stores, and is not verified.
