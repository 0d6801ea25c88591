# One faulty leader made a healthy validator close its ledger

- **Found by** an independent model tester of faulty peers.
- **Symptom.** The leader showed a certificate to one member only, answered its request with "pruned", and offered a pivot that it never served. The partition halted.
- **Cause.** One unverified answer started a restore, while the correct members did not have the batch yet.
- **Fix.** A batch counts as pruned only once a later one is certified, because correct members then have it. It also needs that answer from
  f+1 peers, or from one and a pass over all peers without the batch.
- **Tests.** `TestOnePeerCannotClaimThatABatchIsPruned`, and `TestFalsePruningClaimClosesNoLedger` with a new adversary in the simulator.
- **Cost** (estimated). A restore of a lagging node starts f round trips later. No other fix was tried.
- **Not changed.** A restore that has begun for a true reason still closes the ledger before any data has arrived.

## One peer suppressed the report of a batch that nobody has

Found by reading. Bulk data from any peer kept a pass from counting as failed, so that a slow link causes no false report. The data of at most
f peers now no longer outweighs f+1 answers without the batch. The test is `TestDataFromOnePeerDoesNotHideThatNoPeerHasABatch`.
A peer that keeps sending can still prolong each request to it up to the limit of a transfer, and so delay the report, which needs 20 passes.
