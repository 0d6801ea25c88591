# Under overload, the client's verification added to the load

**Found by** a model tester's race build of the promise check; see [the measurements](race-build-timeout.md#the-unknown-results-of-seed-20228).

**Cause.** When the download of a batch timed out, each of its results asked for a proof of its own. When that timed out, each joined the queue for 64 lookups.

**Fix.** After either timeout, the partition's results are first confirmed by f+1 validators, in groups of about 500, for 10 s. Proofs and lookups remain the fallback.
Before protocol version 3, a repeated operation still needs its block.

**Test.** `TestResultsAreConfirmedInGroupsWhenProofsTimeOut`.

**Cost** (estimated). Such results name no credit blocks, so the next read of a recipient's partition needs a survey.

**Seed 20228 still fails** (measured, one race-built run on 7 cores of a machine whose load average reached 305). Of 100,348 payments, 5,652 ended at
their deadline or without a verified answer, and 17 repeated IDs had unequal results. The audit was clean. Over half of the payments expired, so the run was far beyond
its capacity and shows neither a gain nor a loss. Seed 8803, in which an archive does not catch up, was not addressed.
