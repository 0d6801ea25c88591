# A watch retried for ever without a report, and other streams gave up too early

**Found by** an independent model tester of the clients. The last row was a model tester's lead.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A cursor before the trust root printed nothing. | The error was a retryable `INVALID_PROOF`. | It ends the stream once f+1 nodes cause it, or no other node can help. | `TestFollowingStreamFailsBeforeTheTrustRoot` |
| A pruned cursor printed nothing. | A retired validator's connection failure outranked `PRUNED`. | Only members and archives count. While one of those is down, the command says what it waits for. | `TestOnlyACurrentNodeCanHideAPrunedCursor` |
| A long stream failed after each node had failed once. | Progress did not restart the list of nodes. | It does, for statements too. | `TestStreamReturnsToANodeAfterProgress` |

**Cost** (estimated). A failed stream runs discovery and asks for committee changes. **Failed attempts.** None.
