# One member's failed call was passed on as a final expiry

An independent model tester of the API found this. A faulty member executed a forwarded `Submit`, and then failed the whole call with
`EXPIRED`. The honest forwarder reported the effect `FINAL` for a credited payment. `FindBlock` had the same hole.

**Cause.** Only the results of single operations needed f+1 members. Each forwarding path had its own rule, or none.

**Fix.** One rule, in `api/denial.go`: a non-retryable answer from another validator needs f+1 members of the current committee, or a proof.

| Path | How |
|---|---|
| Unary reads and streams | `denialCounter` continues with the next nodes until f+1 members give the same reason. Any positive answer wins. |
| Error of a `Submit` or `WaitCredits` call | Becomes retryable, with an unknown effect |
| A credit reported as refunded or never sent | `confirmCredits` |
| A recipient or relay reported as not opened | `confirmChainKinds` |

The effect and the retry advice of a read's error come from its reason, not from the other node's fields. An archive's `INVALID_REQUEST`
is still passed on if every other node has pruned the batch, because it claims nothing about the ledger.

**Tests.** `TestOneMemberCannotExpireASubmissionByFailingTheCall`, `TestOneMemberCannotDenyAChainOrACredit`.

**Cost** (estimated). A denial from other validators takes up to 2f+2 calls in about log2(f+1) round trips, instead of one call.
An archive's "no such block" in pruned history becomes `OUTCOME_UNKNOWN`, except on the archive itself.
