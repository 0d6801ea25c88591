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
chains are open, 1,000 at a time, and the timeout applies to each row. A repeat takes 30 s. An unverified listing would be
faster, but one node could then hide that a chain has another owner.
