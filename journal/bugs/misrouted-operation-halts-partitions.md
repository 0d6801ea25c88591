# A forwarded `open_chain` halted every other partition

- **Found by** an independent model tester of faulty peers.
- **Symptom.** An archive forwarded one certified `open_chain` to the other partitions. They certified nothing until it expired.
- **Cause.** Nothing between a peer's message and the proposal checked the operation's partition. The foreign chain read as a placeholder, for
  which the registrar's signature is valid, so every correct leader built a batch that every correct voter rejected.
- **Fix.** The mempool refuses an operation of another partition. `Ledger.Build` also leaves out any input for a foreign chain.
- **Test.** `TestPoolAdmitsOnlyOperationsOfItsPartition`.
- **Cost.** One partition lookup per operation and per changed chain (estimated as negligible).
- **Failed attempts.** None.
