# A credit query was told that its blocks were pruned because another's were

An independent model tester found this while following leads. One `WaitCredits` call named a payment from a partition that had pruned, and an
earlier one from a partition that had not. Both ended with `OUTCOME_UNKNOWN`.

**Cause.** `searchPayments` reused one `PRUNED` failure for every lower operation ID.

**Fix.** The failure is reused only if the payer's own block is pruned, within one call and one payer partition, and for a
`sent_batch_height` that is not higher. Removing the reuse was rejected: each query of a backlog would then ask every node.

**Test.** `TestPrunedPaymentDoesNotAnswerForAnotherPartitionOrALaterBatch`.

**Cost** (estimated). Pruned queries take two searches per call and partition instead of one per pass, and two each without a `sent_batch_height`.
