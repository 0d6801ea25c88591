# A node returned batches with a checkpoint of its stopped chain

- **Found by** an independent model tester, by reading.
- **How it showed.** The check of `StreamBatches` and `GetRecoveryLog` accepted a batch whose only block of a stopped chain was a checkpoint, against P3. The block was certified, so no answer was wrong.
- **Cause.** `checkBatchNotStopped` read only the ordinary blocks.
- **Fix.** It reads both kinds.
- **Test.** `TestBatchWithACheckpointOfAStoppedChainIsRefused`.
- **Cost** (by reading). Such a stream moves to another node sooner.
