# A wiped archive imported the slowest copy of a snapshot

**Found by** an independent model tester of the history stores.

**Symptom and cause.** The archive took the copy of the last store in `store_urls`, at 50 KB/s, although the first store had the same snapshot.

**Fix.** It downloads the first MiB of every copy of the latest snapshot at once, and imports the copy that delivers it first.

**Test.** `TestFastestCopyOfASnapshotIsFound`. The tester's script now has a ready archive after 2 s, and had none after 60 s (measured).

**Cost** (counted). Up to 1 MiB more from each store.

**Not covered.** A slow store whose latest snapshot is later than those of the others, or that slows down during the import.
