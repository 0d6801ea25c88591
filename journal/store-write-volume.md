# How much the checkpoint store writes

## Problem

At peak a validator saves about 7,000 heads of 2 KB and 10,500 pages of 1 KB per second (estimated): 24.5 MB/s, on a
200 MB/s disk that also serves the log's fsyncs. With the first Pebble options, 150 simulated seconds of that load had
not finished after 280 s on a real disk.

## Options

All figures are measured, per simulated second, with
`GOGC=30 go test ./internal/storage -run '^$' -bench Saves -benchtime 1x`: 250,000 chains in 4 partitions beside 2 GB of
records, 50 s of warm-up and 70 s measured. The file system is in memory, so CPU time excludes the kernel. The machine was
shared and overloaded, so bytes are more reliable than times. Rows with one figure are one run. A depth is the number of
level 0 sublevels that starts a compaction. Rows marked * used options that the benchmark no longer lists.

| Options | Written MB/s | CPU ms/s | Page read, us |
|---|---|---|---|
| First version: depth 4, tables not split * | 348 | 1,526 | 30 |
| Depth 4, split by key space and partition * | 180 | 864 | 24 |
| Depth 4, split by key space (heads also by partition) | 227 | 1,033 | 23 |
| Depth 20, 32 MiB cache * | 72 | 503 | 71 |
| Depth 40, 32 MiB cache | 47 | 374 | 123 |
| Depth 60, 32 MiB cache * | 51 | 413 | 148 |
| **Depth 40, 112 MiB cache** | 52, 49, 49 | 403, 395, 419 | 65, 65, 77 |
| The same with a write-ahead log | 71, 73, 70 | 400, 403, 397 | 83, 59, 68 |
| Value separation at depth 4, three ways of splitting * | 39, 40, 33 | 543, 572, 496 | 29, 27, 39 |

- **Wrong guess: the cold record pages were being recompacted.** Pebble's level table showed no bytes written to
  level 6. Page keys are random, so each level 0 compaction rewrote most of the 1 GB of hot data in level 5, and at
  depth 4 that happened every few seconds.
- **Value separation wrote the least and was dropped.** It is commit 61d7a4a, which 8ecab04 replaces.
  `TestDamagedPebbleFileNeverYieldsWrongDataOrPreventsOpening` showed that Pebble 2.1.7 panics ("unknown metadata type")
  when it opens a damaged blob file. Its source makes the same call in background blob rewrites, where nothing can
  recover. Try it again once Pebble reports that as corruption.
- **The block cache had no room.** Pebble subtracts memtables from the cache, and both were 32 MiB.
- **A write-ahead log buys nothing**, since the batch log repeats every save. That row still flushes at each savepoint,
  so it shows the log's cost and not the flushes that a log could save.

## Choice

Depth 40, split tables, Bloom filters, no write-ahead log: 2 bytes written per byte saved instead of 14. It costs a
doubled time for an uncached page read, 0.3 to 0.4 GB more disk (peak 3.9 to 4.0 GB against 3.6), and compactions that
come in bursts. Their effect on log fsyncs on a 200 MB/s disk is not measured.

On a real node (250,000 chains, 1 GB of records, 8 partitions, one run) the process wrote 1.72 GB, 0.24 GB of it batches,
for 788,000 operations. The machine could not hold the offered 16,000/s, so this is not a figure for peak load.

The depth is now 8, counted in the savepoints of one partition. See [many-channels.md](many-channels.md).
