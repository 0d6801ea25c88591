# One peer filled a validator's log with invalid votes

- **Found by** an independent model tester of faulty peers.
- **Symptom.** A validator that fetched batches from a faulty peer wrote 30 MB of invalid votes for every second batch.
- **Cause.** Batches that parent hashes authenticated were stored without a check of their votes, as in the case of forged votes that counted as a copy.
- **Fix.** The same: the votes of every fetched batch are verified before it is stored.
- **Test.** `TestEveryFetchedBatchNeedsItsOwnVotes`. The original script passed three times of three.
- **Cost.** 0.8 ms per fetched certificate of 40 members (measured).
