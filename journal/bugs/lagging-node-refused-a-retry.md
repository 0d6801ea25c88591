# A lagging node refused the retry of a credited transfer

An independent model tester of the clients' record found this. A validator was cut off for under 4 s while a chain was opened and paid. It
answered the repeated transfer with the non-retryable `UNKNOWN_RECIPIENT`.

**Cause.** The node took an operation for new if its own state, up to 4 s old, lacked the outcome.

| Option | Result |
|---|---|
| Wait for a batch that is later than the request | Exact, but each refusal on an idle partition would take about a second. |
| Check only IDs that are not fresh | Depends on the client's clock |
| Reach the heights that a quorum reports | Chosen |

**Fix.** With `routing` unset, a refusal that depends on state waits for a survey. The node decides again once it has reached the highest
reported height, and otherwise forwards the operation.

[A later fix](retry-refused-just-after-certification.md) covers a batch that no surveyed member has applied, and explicit `routing`.

**Test.** `TestLaggingNodeDoesNotRefuseAnExecutedTransfer`.

**Cost.** Such refusals share one survey at a time per partition, of 2f+1 calls. Measured once, with four validators on a busy machine: one
client that sends only refused transfers, one at a time, completed 33,638 calls within the time in which it had completed all 60,000 before.
