# One payer's backpressured operations kept a node from checking any other payer's

- **Found by** an independent model tester of the ledger.
- **Symptom.** A payer with 9,990 undelivered payments on one channel submitted 4,000 more to a follower. An unrelated payment on that node then had no answer for 8 to 54 s.
- **Cause.** The follower admitted all of them. Once the channel was full, the leader dropped the rest silently, and they filled the follower's window of two verified batches.
- **Fix.** An operation that the certified state puts under backpressure counts as blocked, like one of a chain without a quorum. It is outside the window, is no
  evidence of censorship, and is forwarded again once the backlog shrinks.
- **Test.** `TestBackpressuredOperationsLeaveTheSignatureChecksToOtherChains`.
- **Cost.** One more read of the chain for each operation beyond its chain's share, at its check and at each sweep (not measured). Other payers can wait for one sweep.
- **Rejected.** Ending such operations: they were forwarded, so the result would be "unknown" although a short wait usually executes them.
  Exempting forwarded operations at the leader: one peer could then pass every limit.
