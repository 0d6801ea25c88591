# The Go client believed an archive that was the only node with a period

- **Found by** an independent model tester of the known issues. It was the remainder of [the fix for false statements](client-accepted-false-statement-and-records.md).
- **Symptom.** While the validators were down or had pruned the period, a faulty archive's false statement was returned without an error.
- **Cause.** A statement has no proof, so the client could only compare sources.
- **Fix.** The client derives a statement that no other node confirms from the chain's certified blocks. A binary search finds a block, or else a batch, before the period.
  The blocks must link it to a proven state after the period, whose balance proves the opening balance. f+1 members attest that state; without them, the archive's batches
  since the last checkpoints show that it is the latest. Node and client share the code that describes a row.
- **Tests.** `TestStatementOfTheOnlyReachableArchiveIsComparedWithTheBlocks`, `TestStatementOfOneArchiveIsRefusedWithoutItsBlocks`.
- **Cost** (estimated). Only while a single node has the period: about 25 short streams, and every block of the chain from the period's start until now. The statement fails if those
  blocks precede the trust root. It needs `read-all` if the validators are down, or if the archive lacks the last block before the period.
- **Measured** on a loaded machine. Twenty statements of 10 s under load took 2.6 s with only the archive, and 0.9 s with the validators; the rows were equal. The 64 statements of the promise check,
  which has one archive, took 31 s at a load average of 147.
- **Failed attempt.** Refusing such a statement broke the failover between archives, and [statements while only an archive runs](statement-with-unreachable-nodes.md).
- **Wrong guess.** We took `WatchChain` from a cursor to be enough for the search. It [read the whole history](proven-statement-reads-whole-history.md), and has since been replaced.
