# A directory store without its mount counted as a copy

- **Found by** an independent model tester of the known issues.
- **How it showed.** The archives restarted without their stores' mounts, and wrote to the local disk. Every node pruned. With the mounts back, no segment held batches 9 to 47.
- **Cause.** A write created the directory, and a listing took an absent one for an empty store.
- **Fix.** At first use, an archive writes a marker with a random name to the store, and records the name beside its key. A directory without that marker fails every listing, and every write, which checks before and after. Stores of the previous release get their markers in the same way.
- **Test.** `TestDirectoryWithoutItsMountIsNoStore`.
- **Cost.** Estimated: two more opens for each write and one for each listing. An emptied or replaced directory is no longer refilled unattended: the operator deletes the record and restarts.
- **Alternatives and limits.** One ID for each store was rejected, because a second store that starts as a copy would share it. Never creating the root was rejected: the manual promised it, and an empty mount point exists anyway. A mount that is missing at the very first use, which includes the first start after the upgrade, cannot be told from a new store. The archive reports it when the mount appears, and the objects are then below the mount point.
