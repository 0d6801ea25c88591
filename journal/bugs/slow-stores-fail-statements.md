# Two slow stores failed every statement

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** With 1.1 s of latency on both stores, every statement was canceled.
- **Cause.** An earlier fix canceled the read of an index part after 1 s on each store, and then started again. The stream was silent meanwhile, and a client leaves after 3 s.
- **Fix.** The first read keeps running while the next store is asked. A statement sends empty messages while it waits, for up to 10 s without progress.
- **Test.** `TestSlowStoresAreNotAskedTwice`, `TestHeartbeatCoversASlowStepButNotAHungOne`.
- **Cost** (estimated). A client leaves an archive whose stores all hang after 13 s instead of 3 s.
- **Rejected.** Heartbeats without a limit would keep the client from an archive that has the batches on its disk.
