# Networks with hours of channels

## Problem

Every benchmark started from genesis and ran for a few minutes, with its 2 GB of state in records that no payment reads.
But the workload keeps opening channels. After two hours at 30,000 payments/s a user has about 340, and the channels alone are 2 GB.
Each payment then changes two pages of about 1.4 KB that a recent payment has probably not touched.

We had noted only that memory grew. When we built such a state, a validator that holds 30,000 payments/s on a new network settled 17,000,
and 9,000 with the default `memory_limit`.

## Method

`BenchmarkOpenChannels` lets each chain pay all its past recipients in one transfer. With 1,200 past payments it opened 116 million channels, or 2.8 GB, in seven minutes.

Figures are **measured** unless marked. The tuning runs restarted one validator from a copy of that state, on 6 cores with a limit of 10 GB, and offered 30,000 payments/s
for 100 to 155 s with `--fail-on-overload`. One validator leads every batch and serves every client, so it uses 3.6 to 4 of those cores on a new network.
Each row is one unaudited run on a busy machine, and includes the cold start. Only large differences mean anything.

## Causes

| Cause | Evidence |
|---|---|
| Each partition's savepoint flushed the shared memtable, which added a table to every partition's key range once a second. | Page reads took 36% of the CPU time, and level 0 had 19 to 29 sublevels. |
| Pages were compacted through two lower levels. | 300 MB/s written, 5.7 times what was saved |
| A chain with more than 180 channels was a dozen objects. | Marking took 16 to 40% of the CPU time. |
| A busy chain released no page unless it filled 1/64 of the cache. Merchants kept all of theirs, and users were evicted instead. | `TestChainsThatAreNeverIdleStayWithinTheCacheBudget` exceeded the budget by 30%. |

## Options

Each kept row includes the kept rows above it.

| Change | Settled per second | Kept |
|---|---|---|
| None | 17,100; 15,500 | |
| Load every page at start, with a limit of 30 GB | 29,400, at 21 GB resident | no |
| The same with 10 GB, a block cache of 400 MiB and index blocks of 256 KiB | 22,500 | no |
| Index blocks of 256 KiB, and depth 7 | 19,900 | no |
| Pack trees of up to 16 KiB, release any chain's pages when over budget; no compactions for tombstones, and a block cache of 256 MiB | 19,200 | yes, with 144 MiB |
| Also memtables of 256 MiB | 19,900 | no |
| Hold a partition's writes until its savepoint; depth 8, one lower level, blocks of 4 KiB | 26,500 | yes |
| Release a large chain's channels if its save wrote under half of them; two compactions at once | 29,500; 26,500 with the smaller cache on a busier machine | yes |
| The same with blocks of 8 KiB | 28,200 | no |

The stored state was compacted once before the seventh row. The second figure of the first row has that state too.

Wrong guesses and failures:

- Larger memtables should have meant fewer tables. The savepoints set the number of flushes, so they changed nothing.
- Packing halved the marking, but gained little by itself while page reads were the limit.
- The first version also released outboxes after a save. Every ack then read a page, which the [promise check](promise-check.md) found in a profile.
- Pebble's value separation would avoid most compaction. It needs the [columnar tables that leak](soak-memory.md), and still [panics on a damaged file](store-write-volume.md).

## Result

Four validators shared 24 cores with the load generator, beside other tests at a load average of up to 46. They had 85 million channels (2.1 GB) and 15,000 payments/s.
The versions alternated on one network, by the steps of `test/measurements/channels.sh`. All audits passed and no payment failed. No run is `valid`.

| | 5da3f0b | 6f6b36f |
|---|---|---|
| Rejoin, s | 60.1, 32.6, 45.2 | 31.1, 17.5, 19.3 |
| Settlement p99 during it, ms | 33,178; 7,219; 7,526 | 1,434; 280; 221 |
| Worst window's p99, ms | 34,406; 7,680; 8,038 | 2,624; 1,702; 707 |
| Joiner's CPU time, s | 249, 144, 194 | 135, 87, 93 |

A new network does not pay for this. With [four pinned validators](released-figures-single-machine.md#rejoin-and-capacity) at 30,000 payments/s, alternately on an idle VM, all runs were valid:

| | eda8d3c | c958e26 |
|---|---|---|
| Rejoin, s | 9.2, 7.3, 6.5 | 5.9, 6.5, 5.9 |
| Settlement p99 during it, ms | 322, 270, 269 | 238, 221, 221 |
| Six restarts, s | 2.7 to 4.2 | 2.8 to 3.3 |
| Joiner's peak memory, GB | 1.8, 1.9, 1.7 | 1.9, 2.1, 2.0 |

## What is left

At 30,000 payments/s those four validators fell behind: one used all of its 4 cores, a rejoin took 49 s, and 807,000 payments were pending when the benchmark gave up. They drained, and
the audit passed. The gap is not a hardware limit.

A payment changed two counters and saved about 1.4 KB, which compaction multiplied by 3.5. We then [split the channels into two maps](cold-channels.md), which
replaced the release of a large chain's channels and the single lower level.
