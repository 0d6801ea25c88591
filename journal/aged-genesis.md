# Aged state at genesis

**Problem.** The reference workload is aged by 15 minutes, and one row by two hours. `cairn bench --age 15m` took 7 minutes on 40 machines, and
had to be repeated for every new network. Two hours are 85 million channels, which would take over half an hour (estimated).

## Options

| Option | Cost | Verdict |
|---|---|---|
| Age by load | 20 core-hours for 15 minutes at 40 validators (measured) | Kept, for running networks and as the reference |
| Age one validator, and copy its snapshot file | 2.6 to 4.3 GB to each machine; the outcomes expire meanwhile | Not built |
| Execute the payments at genesis, without signatures | 216 million payments at 7 us each on every node (estimated) | Not built |
| Draw each sender's payments, and sort them by merchant | 0.7 GB of memory in each node and in the audit (estimated) | Not built |
| **Decide each channel from a hash of its two chains** | See below | Chosen. Neither end needs the other, and the audit computes one channel's first sequence without a table. |

Each account stores four numbers: payments sent, payments received, and the start and end of its past. A channel's expected count is the product of
its ends' shares, and its hash gives the times of its first and last use. Those place it in the recent map, the cold map or both, by the rule that
checkpoints follow. Outcomes get IDs from the last retention period.

CPU time of `deploy generate` for 250,000 chains and 2 GB of records, **measured** once each on a busy machine: 17 s without a past, 44 s with 15 minutes
at 30,000 payments/s, and 69 s with two hours. Each node spends as much at its first start, on one core per partition.

## Sizes

**Measured** from every chain's state, for 250,000 chains at 30,000 payments/s. A channel has an entry at each end. Bytes are before compression.

| Past | Recent entries | Cold entries | Outcomes |
|---|---|---|---|
| 15 minutes | 5.8 million, 64 MB | 31 million, 342 MB | 9.0 million, 252 MB |
| Two hours | 15 million, 165 MB | 166 million, 1,827 MB | 9.0 million, 252 MB |

With an estimated 80 MB of heads, the changing state after 15 minutes is 396 MB. After a real load it was 400 MB (taken from an earlier report).

## What it does not reproduce

- The store has no overwritten keys and no compaction debt, the log is empty, and the heap is young.
- Outcomes expire by the clock. A load that starts a minute after the past ends has a fifth fewer until its own replace them. Hence `--past-load-offset`.
- An outcome names block 0 and batch 0, which saves one or two of its 29 or 30 bytes.
- The relays get 9.1% of the senders' payments instead of 10%.
