# One slow store kept an archive from starting

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** A store that listed at once, and sent 200 B/s or nothing, kept an archive with an intact disk in "opening data_directory" for minutes.
- **Cause.** The start downloaded the last segment of each store and partition even if the log had it. A transfer that moves has no time limit, and each partition waited for its own timeouts.
- **Fix.** The start downloads no segment unless a store lists one above the log. It drops a store after one timeout: 5 s for a listing or a small object, and 30 s for a segment unless the store is the last. A partition without state tries again without these limits.
- **Test.** `TestStalledStoreDelaysNeitherTheStartNorTheSnapshotsOfAnother`, `TestSlowStoreIsDroppedAfterOneTimeout`.
- **Cost** (estimated). The start treats such a store like an unreachable one.
- **Limit.** A store that answers each request just within the timeout still adds that time to every request of the start.
