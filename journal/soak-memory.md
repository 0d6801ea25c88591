# Memory that rose through the soak

A validator's resident memory rose by about 1 MiB a minute between minutes 10 and 30 of a fixed workload
(`test/measurements/soak.sh`). Numbers are measured, per validator, unless marked as estimated. The runs shared 6 cores with
builds and tests.

## Method

Samples of resident memory and the Go runtime's memory classes came every 10 s, and a heap profile and Pebble's metrics every
minute. The rise was in the heap's goal, which is five times the live heap (`runtime.gc_percent` is 400). So it stood for only
0.2 MB of live heap a minute, and a default heap profile takes one sample per 512 KB. Three things made it visible:
`GODEBUG=memprofilerate=16384`, differences between the merged profiles of all validators, and an accelerated run at 200
payments/s with ten times as many checkpoints and savepoints.

## Wrong guesses

| Guess | Finding |
|---|---|
| Pebble's block cache and memtables are filling | 44 KB and 4 MB at minute 5, and no growth in the profiles after minute 10 |
| The C allocator of a cgo build fragments | Memory outside Go rose only from 5 to 6 MiB between minutes 10 and 20. The static build rose too. |
| Goroutines, or the chains' state | 40 goroutines throughout. The chains' estimated size was constant from minute 15. |

## Causes

| Cause | Growth of the live heap | Limit | After its fix |
|---|---|---|---|
| The log cached the indexes of deleted segments | 1.2 MB between minutes 10 and 30 | 64 segments per partition | 19 KB instead of 658 KB at minute 8 of the accelerated run |
| The map in the LRU cache of verified hashes grew to hold the tombstones of evictions | 1.2 MB | Ever rarer steps. By itself: 3.2 MB when full, 4.8 MB after 262,000 additions, 7.9 MB from 8 million to 67 million. | Two generations of a plain map: 2.6 MB up to 67 million |
| Pebble 2.1.7 interns every string property of a table, and a columnar table has its size in one | 0.3 MB | **None** but the number of distinct sizes. The maps are in a `sync.Pool` that stays in use. | Row tables: 8 KB instead of 797 KB at minute 8 of the accelerated run |

The three add up to 2.7 MB, of the 3.8 MB by which the default profiles differed. No other allocation site stood out from their noise.

Other remedies for the interned strings were not built. Two forced collections in a row empty the pool, but would cost two passes
over a large heap at intervals. A fork of Pebble would need maintenance. Row tables need one option and no migration, since
Pebble reads both kinds. Three alternating runs of each:

| | Columnar | Row |
|---|---|---|
| `BenchmarkSaves/default`, CPU ms per simulated second | 334, 261, 330 | 296, 228, 236 |
| Its CPU us per head read | 38, 32, 38 | 38, 30, 32 |
| Its CPU us per page read | 57, 49, 62 | 52, 52, 72 |
| `BenchmarkRestore/ingestion`, CPU s | 5.5, 5.2, 3.9 | 3.4, 4.5, 4.2 |

## Result

Mean resident memory of the static build, in MiB. Other changes between the builds made chains smaller, so compare the slopes.

| Minutes | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 | 35-40 | 40-45 |
|---|---|---|---|---|---|---|---|---|
| Before | 268 | 279 | 293 | 300 | 304 | | | |
| After | 248 | 256 | 261 | 260 | 259 | 261 | 263 | 258 |
| After, with finer heap profiles | 251 | 258 | 263 | 262 | 259 | | | |

In the last run the live heap was 0.2 MB smaller in minutes 27 to 30 than in minutes 12 to 15.

The archive's memory still rose, from 311 MiB at minute 15 to 419 MiB at minute 45. Its profile grows in the blocks that Pebble reads
when it ingests a table of the history index. That block cache holds at most 112 MiB, which takes about three hours (estimated; no run
was that long).
