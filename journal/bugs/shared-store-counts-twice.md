# Two trimming archives with one store counted as two copies

- **Found by** an independent model tester of the known issues.
- **How it showed.** With `cache_size` and one shared store, validators and both archives deleted their batches. The loss of that store's segments lost batches 1 to 35.
- **Cause.** Validators count reporting archives, and an archive whose log is a cache reports what its stores hold.
- **Fix.** A log is a cache only with two distinct stores. Otherwise the archive keeps and refills its log, so that each report again stands for a copy of its own. Two URLs are one store if each shows [the other's marker](missing-mount-counts-as-store.md). `allow_single_copy` chooses the earlier behaviour.
- **Test.** `TestLogIsACacheOnlyWithDistinctStores` and `TestCopyOfAStoreIsADistinctStore`.
- **Cost.** Estimated: an archive with one store needs disk space for all history, and copies evicted batches back after the upgrade.
- **Alternatives and limits.** Refusing the configuration was rejected, because it would stop archives in a rolling upgrade. Store IDs in the reports would need a new peer message. Two directories on one disk still count as two stores.
