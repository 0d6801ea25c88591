# Open: an archive that has missed a committee change reads every missed segment before it starts

- **Found by** an independent model tester of the archive fixes. It is a regression of the check that keeps a forked log from being joined to real segments.
- **Symptom.** The archive answers no peer for a time linear in its outage: 150 s for about 190 segments on a store with 0.5 s per request (measured by the tester). After a restart of every member, payments wait for it.
- **Cause.** `checkContinuation` follows the stored segments up to the committee change before the replicas start, from the first store.
- **Failed attempt.** A limit of 3 s for all partitions [created money](bug-fork-check-timeout-created-money.md), and was undone. The check stays, because without it an archive serves a forged fork.
- **Rejected without a trial.** Joining the log to the last segment after a timeout would hide a long fork. A bisection cannot find one broken parent hash.
- **Left to try.** Read the segments in parallel, from the fastest store.
- **Test.** `operations/archive_start_reads_all_missed_segments.py` in `test/knownbugs`, expected to fail.
