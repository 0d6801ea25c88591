# Proof reads exceeded `memory_limit`

An independent model tester of the API read, in 150 concurrent calls, the proof of a chain whose latest block was a payroll. The node reached five times its limit of 256 MiB.

**Cause.** Each call read, decoded and encoded the block before anything was charged.

**Fix.** `GetChain` and `GetChains` take a read slot if the batch is not in memory. They, `GetBlock`, `FindBlock` and the proofs of `Submit` charge a block
before they encode it, and while they hold any slot. A forwarded `GetBlock` or proof read reserves 512 KiB first, which bounds their number but not their bytes.
A forwarded stream still decodes each message before it is charged.

**Test.** `TestChainProofIsChargedBeforeItIsBuilt`. The reproduction answers all calls and peaks at 181 MiB (measured once).

**Cost** (estimated). One client's proofs from the log use at most a quarter of a validator's threads. Without room in the budget, `Submit` omits proofs.
