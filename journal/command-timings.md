# Command timings

**Problem.** Timing every command on 250,000 chains showed three gaps. All figures are measured, on 6 or 8 cores of a busy machine.

## Snapshot files

Export used one goroutine for store reads, direct log reads and hashing, and import synced the log after each batch.
The file has 312 MB, and a plain copy with fsync takes 0.4 s. Seconds, in alternating runs:

| | Export | Verify | Import |
|---|---|---|---|
| Before | 9.7, 11.3, 10.9 | 3.0, 2.2, 3.1 | 9.7, 9.1, 10.5 |
| Concurrent tasks, and one log write per 8 MiB | 4.0, 3.4, 3.3 | 1.9, 1.8, 1.6 | 4.5, 4.5, 3.3 |
| Also `GOGC=400`, one run | 1.9 | 0.8 | not run |

The files are identical. One task per partition would be simpler, but needs temporary files as large as the snapshot.
Instead, each task takes 64 chains or one batch and writes in its turn.

## Statements

A statement of a chain with a few payments decoded all unindexed batches twice. It now follows the chain's links from block
to block. With 1,000 chains at 1,000 payments/s it went from 1,709 ms (taken from the earlier measurement) to 61 ms.

## Repeating `chain open --file`

250,000 rows took 19 s, and a repeat 78 s: it added a declined operation to each chain and then fetched a proof of the
owner. The 90 s timeout covered the whole file, so a much larger one could never be completed. The command now asks which
chains are open, 1,000 at a time, and the timeout applies to each row. A repeat then took 30 s. An unverified listing would be
faster, but one node could then hide that a chain has another owner.

Of the client's 69 CPU-seconds, 6 checked proofs, and most of the rest was the cost of 250,000 unary calls. `GetChains` returns the
same proofs for up to 1,000 chains, and a repeat takes 2.5 s right after the opening, or 3.2 s once the chains are checkpointed. The node keeps
the last 8 batches of a request, because chains that were opened together would otherwise each read and hash the same batch.

The first run is limited by its window. With 500 payments/s beside it, in alternating runs:

| `--concurrency` | Seconds | p99 of the payments, ms |
|---|---|---|
| **1,024** | 16.8, 18.1 | 181, 190 |
| 4,096 | 10.3, 13.5 | 312, 435 |

Payments matter more, so the default stays. The flag is for a launch. With 4,096, four validators and the client fill the 8 cores.

## Start of the process

Medians of 300 starts of static binaries, taking turns. Each row adds to the one above.

| Program | ms | Page faults |
|---|---|---|
| Go, importing `fmt` | 3.4 | 237 |
| `net/http` | 3.9 | 297 |
| The Go client and Cobra | 5.7 | 561 |
| Pebble, which imports Prometheus and Sentry | 9.2 | 732 |
| gRPC reflection, which parses descriptors in `init` | 11.8 | 1,023 |
| All other packages | 12.9 | 1,082 |
| `cairn version` | 14.4 | 1,341 |

Go runs the `init` of all 231 packages that have one, whatever the command. Only the last row is Cairn's own work. Building just the command that is
run saves 0.9, 1.1 and 1.2 ms in three runs. Stripping symbols (14.3 ms) and `GOGC=off` gain nothing, and `GOMAXPROCS=1` loses 2 ms.
A second binary for the client commands would start in about 7 ms (estimated), and reflection without the library would save 2.6 ms. Neither is worth
its upkeep: a program that needs 10 ms keeps a connection open.

## Audit and archive verification

For 550,000 payments and 250,000 chains, an audit spends 1.5 s on the client history, 2.9 s listing the chains of five nodes, and 3.5 s
on the replay. `archive verify` uses 40 CPU-seconds in 10.4 s, a third each for signatures and execution. Both replay a partition on one
goroutine, so the merchant's partition probably sets their time. `GOGC=400` gave 7.3 against 8.2 s and 11.1 against 10.6 s, in one run each, and costs
memory. Neither command was changed.
