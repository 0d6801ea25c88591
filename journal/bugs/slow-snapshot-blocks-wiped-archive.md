# A wiped archive imported the slowest copy of a snapshot

**Found by** an independent model tester of the history stores.

**Symptom and cause.** The archive took the copy of the last store in `store_urls`, at 50 KB/s, although the first store had the same snapshot.

**Fix.** It downloads the first MiB of every copy of the latest snapshot at once, and imports the copy that delivers it first.

**Test.** `TestFastestCopyOfASnapshotIsFound`. The tester's script now has a ready archive after 2 s, and had none after 60 s (measured).

**Cost** (counted). Up to 1 MiB more from each store.

**Second fix.** A slow store's latest snapshot can be later than those of the others. If no copy delivers that MiB in 5 s, the archive takes the latest snapshot of a store that does,
provided that it has the batches up to the later one. `TestEarlierSnapshotOfACurrentStoreIsPreferredToASlowOne` shows it. The archive then replays more batches.

**Not covered.** A store that slows down during the import.
