# A stalled store delayed the snapshots of the others

- **Found by.** An independent model tester of the operator's tools, by reading the code.
- **How it showed.** In a process test, the healthy store got too few snapshots while the listings of the other hung.
- **Cause.** One goroutine uploaded to all stores in turn.
- **Fix.** Each store has its own goroutine, schedule and pinned savepoint.
- **Test.** `TestStalledStoreDelaysNeitherTheStartNorTheSnapshotsOfAnother`.
- **Cost** (estimated). The uploads to several stores read the state at the same time.
- **Limit.** The scrub of snapshots and the upload of index parts still take the stores in turn.
