# A save that failed as a restore began did not stop its chain

- **Found by** an independent model tester, by reading.
- **How it showed.** In a replica test, a chain whose save was in progress when the ledger closed, and failed, was served again after the restore, against P3. The restore had verified its state.
  While the ledger was closed, the status also listed no stopped chain, so the API would forward requests for one.
- **Cause.** A closed ledger ignored the result of its last write. The replica had already copied its list of stopped chains.
- **Fix.** A closed ledger still reports a failed chain or a failed store. The replica updates the list for the next ledger, which opens only after that write. The status keeps the stopped chains meanwhile.
- **Tests.** `TestSaveThatFailsAfterTheLedgerHasClosedStopsItsChain`, `TestChainStaysStoppedWhileTheLedgerIsClosed`.
- **Cost** (by reading). Such a chain needs a restart, like any other after a failed write.
