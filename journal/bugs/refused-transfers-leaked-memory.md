# Each refused transfer leaked its call

An independent model tester of the API found this. After 60,000 `UNKNOWN_RECIPIENT` refusals, a node with a `memory_limit` of 128 MiB
had a live heap of 257 MiB and admitted no payment.

**Cause.** `submitLocally` watches the partition's interruption until the last result arrives. If admission had refused every submission,
no result came, and the watch retained the call.

**Fix.** `submitLocally` returns at once for no submissions.

**Test.** `TestEmptySubmissionDoesNotRetainItsContext`.

**Cost.** None.
