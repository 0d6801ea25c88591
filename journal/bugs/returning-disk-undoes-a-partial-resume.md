# A disk that returned after a partly submitted statement created money

- **Found by** an independent model tester of the recovery fixes.
- **How it showed.** The statement had reached only partition 0, which resumed. A disk of partition 1 returned, and that partition continued beyond the cut. Balances totalled 100,899,223 against a supply of 100,000,000.
- **Cause.** A statement spread only within one partition. A discarded batch is recognized by its timestamp, so its later successors passed for the resumed history.
- **Fix.** The [sibling reports](intact-partition-spends-a-lost-credit.md) carry the statements. No member votes for the first batch after a statement before its validator's replica of every named partition has saved it and removed what it discards. A quorum of each partition then rejects the discarded batches, which can get no successor.
- **Test.** `TestDiskThatReturnsAfterOnePartitionHasResumedIsCut`.
- **Cost** (estimated). A resume takes up to about 2 s longer. A validator that lacks the node of a named partition does not vote for that first batch.
- **Rejected.** Checking the batch after the named one on each node detects the fork, but only after both histories have confirmed payments.
