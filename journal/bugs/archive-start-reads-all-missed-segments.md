# An archive that had missed a committee change read every missed segment in turn from its first store

- **Found by** an independent model tester of the archive fixes. It was a regression of the check that keeps a forked log from being joined to real segments.
- **Symptom.** The archive answered no peer for 150 s, for about 190 segments on a store with 0.5 s per request (measured by the tester). After a restart of every member, payments waited for it.
- **Cause.** `checkContinuation` made one listing and one download for each segment up to the committee change, and asked the second store only after a failure.
- **Fix.** `FindDescendant` lists each group of segments once, reads up to 8 at a time from every store, and takes the first result. It checks the same parent hashes. Without a result, the earlier search gives the cause.
- **Tests.** `TestForkCheckDoesNotAskTheFirstStoreForEachSegment`, `TestDescendantsAreReadInParallelFromTheFastestStore`. `TestSlowStoreDoesNotDelayPaymentsAfterAPowerLoss` keeps the script's limit of 45 s from the restart to a credited payment.
  In the tester's script, the network was ready at its first look, 15 s after the restart (measured once).
- **Cost** (estimated). Up to 8 segments of each store are in memory, and each store is read until the fastest has finished.
- **Limit.** The time is still linear in the outage. Against the earlier search on the same store, it is about a sixteenth where latency dominates (estimated).
- **Failed attempt.** A limit of 3 s for all partitions [created money](fork-check-timeout-created-money.md), and was undone. The check stays, because without it an archive serves a forged fork.
- **Rejected without a trial.** Joining the log to the last segment after a timeout would hide a long fork. A bisection cannot find one broken parent hash.
