# The outage of one of two stores stopped all pruning

- **Found by** a model tester of the known limits.
- **How it showed.** No validator pruned, although two archives and the other store held every batch.
- **Cause.** An archive reported only the batches that all of its stores had.
- **Fix.** It reports an intact batch that one store has. It still deletes a batch from its own log only once every store has it, and fills a returning store as before.
- **Test.** `TestArchiveCountsAsACopyWhileOneOfItsStoresIsDown`, `TestBatchesOfOneStoreAreCopiedWhileTheOtherIsDown`.
- **Cost** (estimated). During the outage, pruned history has one copy in a store instead of two, beside the archives' logs.
