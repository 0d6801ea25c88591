# One busy core: the leader and the joiner at national scale

[The national run](national-scale-run.md) had two limits, each one busy core. This entry has what was changed for them, apart from [the leader's signature checks](vouchers.md), [the voters'](point-hints.md) and [the choice of leaders](capacity.md).

## The questions for separate machines

1. With two partitions of the national network on 80 one-core VMs, where does the time of a leader, a voter and a joiner go, and why is a load worker late?
2. With two nodes on each of 40 one-core VMs, do the vote tree and the shorter interval gain or cost, and what does a joiner do until its peers answer?
3. Is the same network valid on VMs of two cores, and does it rejoin in 15 s there?
4. Does a one-core leader still need the vote tree, now that it no longer checks every signature?

## Two partitions on 80 one-core VMs

**Measured** once at 98a3dea3, without an audit: 16.7 million chains at 16,600 payments/s. That commit has the new decoder, the slower merges, and a leader that trusts its entry nodes' signature checks.

| | 12 partitions at 63da1dfa, other machines | 2 partitions at 98a3dea3 |
|---|---|---|
| Ready: the median joiner; the last, s | 19.8; 27.1 | 16.2; 23.7 |
| Bytes of a node; its CPU time, s | 812 MB; 15.7 | 708 MB; 13.9 |
| Median batch; slowest 1%, ms | 105; 461 | 84; 212 |
| Its build, likewise | 22; 195 | 15; 31 |
| Settlement p50 / p99 during the rejoin, ms | 522 / 2,598 | 323 / 605 |

The first 5 s of load had a p99 of 2.3 s, and every later second one of 440 to 900 ms. My profiles began on all nodes in those 5 s, so they may have added to it.

**Wrong guess: background work.** I expected saves, merges and collections behind the slow builds. In 375 profiles of 5 s, merges were 1.0% of the nodes' CPU time and saves 1.0%, and a collection of this heap takes 15 ms.
The leader's backlog of signature checks had shared its core with the build (inferred). A voter spends 35% on signatures, 30% on the build, of which the manifest is 8, and 10% on the commit.

| The slower joiner's core, for 22 s (`perf`) | Share | Its limit |
|---|---|---|
| The first touch of 3.06 GB, which the hypervisor provides page by page | 20% | 2.3 GB are live |
| The tunnel | 16% | In proportion to the bytes |
| SHA-256, in 16 lanes | 11% | About 5.1 blocks a chain (counted): 2 for its state, 2 for its leaf, 1.1 for the manifest |
| Executing and committing the batches after the pivot | 12% | |
| Reading and decoding both tails | 7% | |
| Sockets and TLS | 7% | |
| Decoding rows, building the manifest and the index, writing the files, outcomes | 27% | |

## The joiner's changes

| Change | Its own gain |
|---|---|
| Preimages are copied from a row's encoded bytes, in windows of 256 that stay in the cache, and rows are decoded in their final memory | `BenchmarkLoad` of `pieces`: 445 → 294 ns for a row of genesis, 379 → 351 for one with a block, 533 → 514 for one with an unfinished message (one alternating pair, on a busy machine) |
| An account without an operation omits 18 zero bytes | 68.5 → 50.5 bytes for such a row, and 805 → 700 MB for the node |
| A heap with few pointers gets 10% of headroom during a rejoin, instead of 30% or 896 MiB | **Little or none.** The peak was 2,593 to 2,769 MB before and 2,558 to 2,773 after on one machine, and 3,059 against 2,931 and 2,965 on VMs. I had expected 800 MB: the joiner makes only about 350 MB of garbage, and the peak includes its first seconds as a voter. It costs about three collections of 15 ms, and bounds the garbage of a long replay. |
| A merge pauses for 100 ms after each MiB while its partition leads or replays without a spare core | Not measured alone. It returns up to a quarter of the core for the few seconds of a large merge (calculated). If that state lasts for five savepoints, which is more than two default terms, the merge becomes urgent and no longer pauses. |

The first two gain most for rows of genesis, which are nearly all of the benchmark's. An account that has paid takes 105 bytes, or 150 while its last block is a payment.
**So a network in which every account has paid would download 1.1 to 1.5 GB per node** (calculated), and rejoin more slowly than any figure here.

| Not built | Estimated gain |
|---|---|
| A manifest with fewer hashes | Under 3%. Four of the 5.1 blocks are the state hash and the leaf, which must follow from a batch without the state. |
| A library's SHA-256 | None. `multihash` has 16 lanes already, at 15 ns a block here. |
| Rows without the extension's hash, which is zero for most | 270 MB of first touches, or 0.4 s. Every use of a row would need its slot. |
| One manifest update for all replayed batches of a savepoint interval | 0.5 to 1 s. Readers and the scrub would see a manifest that lags its header. |
| More checkpoints, so that the tail below the pivot has 10 s instead of 30 | 1.4 s, for 6% more blocks at all times. `--checkpoint-interval` offers that trade. |

## The voter's changes

| Change | Share of a one-core voter's CPU time, before → after (other machines and smaller batches) |
|---|---|
| Prefetch a row again four blocks before its use | `loadDraft` 3.9% → 0.2%. All prefetches rose from 4.7 to 8.2%, so the net gain is not shown. |
| No index lookup for the root of a chain's records while no chain has any | 1.1% → 0 |
| Prefetch the manifest's nodes before they are overwritten | 2.8% → 3.6%, or the same third of the manifest's hashing. **Removed.** |

## All changes together, on one core and on two

**Measured** once each at f90a616a, without an audit, after 12 s of unmeasured load and with a wipe after 25 s. So the tail was about 5 s shorter than at 7130fc4b.
Most of the fall in latency comes from the other entries' changes, and these are other machines.

| | 40 VMs of one core, [at 7130fc4b](national-scale.md#one-partition-on-40-one-core-machines) | 40 of one core | 80 of two cores, two partitions |
|---|---|---|---|
| **Rejoin**; its limit at the link's best second, s | 25.5 | **16.2**; 8.0 | **8.0** (the other node 6.4); 3.1 |
| State stored, s | 20.5 | 13.7 | 6.8 |
| The joiner's CPU time, s | 16.1 | 8.9 | 7.6 |
| Its host while downloading: the node; the tunnel; other guests; waiting, % | 57; 26; 16; 1 | 49; 33; 18; 0 | 49; 32; 10; 10 |
| Median batch; slowest 1%; limit, ms | 103 | 44; 84; 18 | 24; 44; 10 |
| Settlement p50 / p99; the worst window's p99, ms | worst window 2,547 | 135 / 250; 283 | 92 / 185; 203 |

**What stands in the way of 15 s on one core:** the joiner's host has no idle time, and the node gets half of it. Of the node's part, 29% is the first touch of its memory. No other function has 9%.

The load workers now run with `GOGC=100`. With the default of 400, one worker's heap grew to 5.2 GB of new memory in 45 s, although a collection took only 22 ms. They were at most 65 ms late with the default, and 24 and 44 ms with 100.
So neither setting repeated the 2 s of the national run, whose cause stays unknown.

## The vote tree on one core

**Measured** at f90a616a on 40 one-core VMs, with one partition of 70,000 chains at 7,000 payments/s, in alternating runs of 22 s without an audit.

| | With the tree | Without |
|---|---|---|
| Median batch, ms | 36, 42, 35 | 46, 43, not recorded |
| Settlement p50, ms | 116, 138, 113 | 141, 137, 134 |
| Settlement p99, ms | 560, 283, 253 | 262, 291, 275 |

The tree still shortens the median, and leaves the p99 alone, except in the first run on these machines. It stays the default.

## Two nodes on each core

**Measured** at 98a3dea3 on 40 one-core VMs, with two partitions and 3,000 payments/s, in alternating runs of about 18 s without an audit.

| | Default: the vote tree, and the short interval | Without the tree | An interval of 80 ms |
|---|---|---|---|
| Median batch, ms | 62, 60 | 72, 64 | 77, 79 |
| Settlement p50 / p99, ms | 213 / 451, 210 / 458 | 229 / 429, 213 / 406 | 245 / 541, 216 / 410 |
| Hosts waiting | 43%, 42% | 46%, 42% | 45%, 47% |

**Wrong guess: pacing.** Neither default explains the dense layout's batches of 131 ms, so I built no rule for shared cores. The token bucket held a batch for 0.6 ms here, and for 5.8 ms there.
These runs lack the traffic of 24 partitions, and the tunnel's behaviour above 256 machines. One of those must be the cause.

A joiner's peers answered after 1.2 and 1.3 s, instead of 2.7 to 5.3 s on 480 machines. One of its nodes logged its start after about 0.5 s, and chose its pivot 0.76 s later.
Both nodes have their 39 handshakes here too, and lack only the 22 with their own validator's other nodes. So handshakes cannot be most of the difference, which leaves the tunnel (inferred). [A later run](national-scale-run.md#the-small-layouts-again) puts that in doubt.
