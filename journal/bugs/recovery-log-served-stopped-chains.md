# The recovery log served stopped chains

The model that led the fixes noticed that the test of stopped chains exempted `GetRecoveryLog`. After a failed write, that method still returned
batches with the chain's blocks, and read the log of a stopped partition, whose end may not be durable.

**Cause.** The method must work on a fenced node, and skipped every check instead of only that one.

**Fix.** A stopped partition returns no batch, and a batch with a block of a stopped chain is refused. `cairn resume propose` then asks another node.
The description of the log, like `GetStatus`, concerns the node and stays available. `StreamBatches` got the same check [later](stopped-chain-requests-forwarded.md).

**Tests.** `TestStoppedPartitionReturnsNoRecoveryLog`, `TestStoppedChainIsRefusedByEveryMethod`.

**Cost.** If the only holder of a batch is stopped, it must be restarted before a resume.
