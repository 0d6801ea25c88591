# Under overload, the client's verification added to the load

**Found by** a model tester's race build of the promise check; see [the measurements](../race-build-timeout.md#the-unknown-results-of-seed-20228).

**Cause.** When the download of a batch timed out, each of its results asked for a proof of its own. When that timed out, each joined the queue for 64 lookups.

**Fix.** After either timeout, the partition's results are first confirmed by f+1 validators, in groups of about 500, for 10 s. Proofs and lookups remain the fallback.
Before protocol version 3, a repeated operation still needs its block.

**Test.** `TestResultsAreConfirmedInGroupsWhenProofsTimeOut`.

**Cost** (estimated). Such results name no credit blocks, so the next read of a recipient's partition needs a survey.

**Seed 20228 still fails** (measured, one race-built run on 7 cores of a machine whose load average reached 305). Of 100,348 payments, 5,652 ended at
their deadline or without a verified answer, and 17 repeated IDs had unequal results. The audit was clean. Over half of the payments expired, so the run was far beyond
its capacity and shows neither a gain nor a loss. Seed 8803, in which an archive does not catch up, was not addressed.

## Second attempt: still open

Validators drop an outcome after a while, so a result that waits in a queue of the client can become unknown. Three such paths were closed:

| Path | Change | Test |
|---|---|---|
| A proof was refused instead of timing out, and the result queued for a lookup. | Full lookup slots also count as overload, so f+1 validators are asked first. | `TestResultDoesNotWaitForALookupSlotWhileValidatorsCanConfirmIt` |
| Results that had queued before the overload each waited for a proof of their own. | They skip it. | `TestQueuedResultRequestsNoProofAfterAnOverloadHasBegun` |
| One lookup that was refused for overload made the result unknown. | It is retried for about 35 s. | `TestLookupIsRepeatedAfterARefusalForOverload` |

**Both seeds still fail** (measured, one race-built run each, on cores shared at a load average of 80 to 147).

| Seed | Client | Result |
|---|---|---|
| 20228, 7 cores | Before | Of 84,818 payments, 38% expired, 10,540 were `unknown` and 2,495 stayed `sent`. The audit was clean. |
| 20228, 7 cores | The first two changes | Of 90,828, 57% expired, 13,074 were `unknown` and 3,605 stayed `sent`. |
| 8803, 5 cores | Before | 65 comparisons had `sent` after a deadline, and no chain checkpointed in time while delivery was held. |

The runs were far beyond their capacity, by different amounts, so they show no gain. The archive's replay was not changed.

## Third attempt: a lookup that times out is repeated

**Cause.** After the validators had dropped an outcome, one lookup of over 5 s made the result `unknown`, although the caller still waited and history had the answer.

**Fix.** Such a lookup queues again with twice the timeout, up to three attempts. That also covers the lookups of single legs and the proof of an expiry.
A repetition with the same timeout would discard the same work again. While the validators retain the outcome, nothing is repeated, because they are the cheaper source.

**Tests.** `TestLookupIsRepeatedAfterATimeout`, `TestLookupTimeoutDoublesOnlyWhileHistoryIsTheLastSource`.

**Cost** (by reading). If no node has the history and one is paused, `unknown` takes up to 35 s instead of 5 s, and occupies a lookup slot for that time.

**Left.** A result is still `unknown` if its caller's deadline passes first, or all three attempts time out, as they can under a load far beyond the network's capacity.
