# `resume` gave up batches that a history store held

**Found by** an independent model tester of backup and restore. The surviving archive had been cut off, and the network resumed after its batch 126, although its
store reached about 700. The other archive's replacement then loaded the old history, and every validator halted.

**Cause.** An archive read the end of its stores only when it started.

**Fix.** `resume propose` and the node that receives the statement make every archive list its stores again. They refuse if a store is unreachable or ahead of
every node, and name the archive to restart. An archive that does not answer needs a lost-disk statement. Whatever is given up
[cannot return](returning-store-halts-network.md).

**Test.** `TestResumeKeepsTheBatchesThatOnlyAStoreHolds`.

**Cost.** An unreachable store blocks a resume until it returns or is removed from `history.store_urls`.
