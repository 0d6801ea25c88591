# A restore of many chains exceeded `memory_limit`

- **Found by** an independent model tester of the known issues.
- **How it showed.** With 100,000 chains in 8 partitions and a limit of 128 MiB, a restore took 150 to 162 MiB, and a start from genesis up to 240.
- **Cause.** The first guess, the restore's plan, was wrong: a heap profile gave it 5 MB. The chain caches had 30% of the limit whatever else
  the Go heap held, so live data alone exceeded the collector's target. At genesis, all partitions buffered their imports at once.
- **Fix.** Under a small limit, chain caches get a share of what the fixed buffers leave. Snapshot chunks and the block cache shrink too, and
  the number of concurrent imports follows the limit.
- **Test.** `TestChainCachesAndBuffersFitTheGoHeap` checks the budget. Only the tester's script measures the process.
- **Measured peaks** in MiB, three restores each:

  | Step | With cgo | Without |
  |---|---|---|
  | Before | 129 to 141 | not measured |
  | Chain caches from the spare heap | 123 to 135 | 147 to 153 |
  | The block cache counted | 124 to 132 | 131 to 139 |
  | Smaller chunks | 119 to 127 | 128 to 134 |
  | A smaller block cache | 116 to 122 | 119 to 126 |
- **Cost** (estimated). At 128 MiB the chain caches have 5% of the limit instead of 30%, so more chains are loaded from disk. From 512 MiB, chunks and chain caches are unchanged at up to 8 partitions.
- **The manifest** took about 75 bytes for each chain outside every budget. It now counts toward its partition's chain cache, up to half of that (`TestManifestCountsTowardTheCacheBudget`).
  The cost (computed) is up to half as many loaded chains at a small limit, and 1.5% fewer with 250,000 chains at 4 GiB.
- **Left.** It is never evicted, so enough chains still exceed any limit: the budget covers about 8 million at 4 GiB, and 40,000 at 128 MiB. Execution hashes it for every batch, and paging it was not built (by reading):
  every chain lookup and every API read relies on a manifest that cannot fail, readers keep old versions whose pages the store collects, and a damaged stored manifest is repaired while the ledger runs from memory.
  `TestKnownBugManifestStaysInMemoryBeyondTheCacheBudget` is expected to fail.
