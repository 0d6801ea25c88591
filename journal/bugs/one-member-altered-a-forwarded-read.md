# One member made an honest validator's reads go backward

- **Found by** an independent model tester who checked a record of clients' requests.
- **Symptom.** A drained validator answered `GetChain` with an earlier batch and balance than before, below `min_batch_height`.
- **Cause.** The forwarded request carried the floor, but nothing compared the response with it, and nothing checked the content.
- **Fix.** A position below the minimum is a failure of that node. State from another validator or an archive needs the same content from f+1
  members, at that position or later. If they differ, all wait for a future batch, with the Go client's `RepeatUntilAgreement`, which is now shared.
  `GetBlock` is decoded from a verified proof.
- **Rejected** (by reading). A proof of the chain's state alone: it does not show that no later block exists, and records and listings have none.
- **Tests.** `TestOneMemberCannotAlterForwardedState`, `TestForwardedReadOfStateThatChangesInEveryBatch`.
- **Cost** (estimated). f more calls and one round trip for each read that the validator cannot answer itself, and a few batches for state that changes
  in each. Such a read fails while fewer than f+1 members answer, so an archive no longer answers it for a network's only validator.
- **Open.** Nothing checks a position's timestamp, the proofs that the caller has requested for its own verification, or the advice on congestion, which differs between nodes.
  `TestKnownBugOneMemberSetsTheTimestampProofAndSubscriberBacklogOfAForwardedRead` shows all three.
