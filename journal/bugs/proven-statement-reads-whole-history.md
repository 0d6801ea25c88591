# A proven statement read the chain's whole earlier history

- **Found by** an independent model tester of the client's fixes. It was a regression from [the proof of a sole archive's statement](sole-archive-is-believed.md).
- **Symptom** (the tester's measurement). After 60 s of history, the statement of the last second made the archive read 30 to 44 MB. The blocks since the period's start need 0.5 MB.
- **Cause.** The client bisected from genesis for a block before the period. Each probe was a `WatchChain`, which follows the links from the latest block back to its cursor.
- **Fix.** With `WatchChainRequest.from_ms`, the node stops at the chain's last block before that time, and sends it first. The client accepts an unlinked first block only if its
  certified timestamp precedes the period, so the archive still cannot omit a row. The bisection over batches remains for an archive that lacks that block.
- **Tests.** `TestWatchChainStartsWithTheLastBlockBeforeFromMs`, `TestProofOfAStatementReadsOneBlockBeforeThePeriod`. The case "start inside the period" of
  `TestStatementOfTheOnlyReachableArchiveIsComparedWithTheBlocks` guards the link.
- **Cost** (by reading). A new request field. An archive of an earlier release ignores it and sends the chain from genesis. An old period still needs every block since its start.
- **Options not built.** Following the links with `GetBlock` needs no new field, but a round trip per block. Bisecting over batches needs `read-all`.
