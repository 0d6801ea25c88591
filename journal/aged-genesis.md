# Aged state at genesis

**Problem.** The reference workload is aged by 15 minutes, and one row by two hours. `cairn bench --age 15m` took 7 minutes on 40 machines, and
had to be repeated for every new network. Two hours are 85 million channels, which would take over half an hour (estimated).

## Options

| Option | Cost | Verdict |
|---|---|---|
| Age by load | 20 core-hours for 15 minutes at 40 validators (measured) | Kept, for running networks and as the reference |
| `test/measurements/channels.sh`: open the channels by load on one machine, and copy the stopped network | 8 minutes (taken from its journal); no outcomes | Removed |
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

Against a real load, **measured** once each: one validator with 25,000 chains, after 15 minutes of `cairn load` at 3,000 payments/s, and a new one with that past.

| Entries | Real | Generated | Difference |
|---|---|---|---|
| Senders' recent channels | 407,633 | 404,454 | -0.8% |
| Their cold channels | 1,329,533 | 1,323,803 | -0.4% |
| Merchants' and relays' recent channels | 118,465 | 123,038 | +3.9% |
| Their cold channels | 1,562,004 | 1,555,257 | -0.4% |
| Outcomes | 893,367 | 900,017 | +0.7% |
| Their bytes | 26.2 MB | 25.2 MB | -3.9% |

No merchant of that size uses more channels per interval than one checkpoint moves. So that part of the model, and the two hours, have no such comparison.

## What it does not reproduce

- The store has no overwritten keys and no compaction debt, the log is empty, and the heap is young.
- Outcomes expire by the clock. A load that starts a minute after the past ends has a fifth fewer until its own replace them. Hence `--past-load-offset`.
- An outcome names block 0 and batch 0, so it has 28 bytes instead of 29.4.
- The relays get 9.1% of the senders' payments instead of 10%.
