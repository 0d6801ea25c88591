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
- **Left.** The manifest takes about 75 bytes for each chain outside every budget, so enough chains exceed any limit.
