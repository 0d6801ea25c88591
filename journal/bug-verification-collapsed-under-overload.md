# Under overload, the client's verification added to the load

**Found by** a model tester's race build of the promise check; see [the measurements](race-build-timeout.md#the-unknown-results-of-seed-20228).

**Cause.** When the download of a batch timed out, each of its results asked for a proof of its own. When that timed out, each joined the queue for 64 lookups.

**Fix.** After either timeout, the partition's results are first confirmed by f+1 validators, in groups of about 500, for 10 s. Proofs and lookups remain the fallback.
Before protocol version 3, a repeated operation still needs its block.

**Test.** `TestResultsAreConfirmedInGroupsWhenProofsTimeOut`.

**Cost** (estimated). Such results name no credit blocks, so the next read of a recipient's partition needs a survey.
