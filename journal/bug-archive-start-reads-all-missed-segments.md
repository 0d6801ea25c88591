# An archive that had missed a committee change read every missed segment before it started

- **Found by** an independent model tester of the archive fixes. It is a regression of the check that keeps a forked log from being joined to real segments.
- **Symptom.** The archive answered no peer for a time linear in its outage: 150 s for about 190 segments on a store with 0.5 s per request (measured by the tester). After a restart of every member, payments waited for it.
- **Cause.** `checkContinuation` followed the stored segments up to the committee change before the replicas started, without a deadline.
- **Fix.** The checks of all partitions share 3 s. An unfinished check leaves the log as it is, as a detected fork does, so the replica compares it with its peers' history.
- **Test.** `TestStartWithoutTimeForTheForkCheckLeavesTheLogToPeers`.
- **Cost** (estimated). After a long outage across a committee change, the archive catches up from peers, or restores from them and refills the gap from the stores. If no peer has the state, it needs an empty data directory to reach the end of the stores, as the disaster procedure prescribes anyway.
- **Rejected without a trial.** Joining the log to the last segment after the timeout would hide a long fork. A bisection cannot find one broken parent hash.
