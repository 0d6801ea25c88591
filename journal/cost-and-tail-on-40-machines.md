# The cost of a payment, and the latency tail, on 40 machines

All figures are **measured** unless marked, on 40 VMs of 4 cores with 6 partitions, 40 clients and 30,000 payments/s. Sets of VMs differ by a
factor of 2, and a VM lost 1 to 20% of its time to other guests. So only rows of one table can be compared. [The manual](../docs/performance.md) has the current figures.

## Problem

444d282 took 72 us per payment, with p50 / p99 of 280 / 902 ms (taken from its report). The aim was 40 us at a capacity of 70,000/s, and 120 / 300 ms.

## Against 444d282

One set of VMs without AVX-512, new networks without archives, in the order of the rows. The cost is from 40 s without an audit. A wipe followed.

| Commit | CPU per payment, us | p50 / p99, ms | Rejoin, s | Plain copy, s | Joiner's CPU, s | Worst window's p99, ms | Audit |
|---|---|---|---|---|---|---|---|
| 444d282 | 67.1 | 301 / 6,246 | 14.2 | 7.8 | 34.8 | 685 | passed |
| e64d3de | 63.0 | 198 / 560 | 19.2 | 14.3 | 41.4 | 669 | passed |
| 444d282 | 61.2 | 442 / 12,749 | 37.6 | 9.1 | 79.2 | 864 | passed |
| e64d3de | 61.6 | 221 / 675 | 21.7 | 16.1 | 46.1 | 2,739 | ended by our schedule |
| 444d282 | 68.0 | 290 / 726 | 14.7 | 9.0 | 35.3 | 794 | passed |
| e64d3de | 62.4 | 226 / 902 | 15.8 | 7.4 | 36.6 | 800 | passed |

The median cost fell by 7% and the median p50 by 27%. The cost understates the gain, because the node now spends spare CPU time on shorter batches.
**No gain in rejoin time is shown**, and its median is higher. The plain copies show that the joiner's VM was twice as slow in two of the new runs, but the third was no faster either.

## The profile against the budget

| Part | Share of one profile of about 65 us | Budget, us | What was built, and its gain by itself |
|---|---|---|---|
| Owner signatures | 21%, 14 us | 8 | [Key cache](owner-key-cache.md), [signature stage](signature-stage.md) |
| Vote signatures | 7%, 5 us | 2 | Nothing. They are a fixed cost of each batch. |
| Execution and applying | 31%, 20 us | 9 | [Prefetch](execution-prefetch.md): 30% of execution. [Recycled versions](recycled-versions.md): none. |
| Store, transport, collector, scheduling | the rest, with no large part | 11 | [Ingested savepoints](store-stalls.md). [Input-only proposals](input-only-proposals.md): none at this rate. |

A round takes 41 to 46 ms at the median: 5 to 6 to build, 18 to 22 until the lock, 9 to 10 until the certificate, and 3 to 4 to log and commit. Its p99 is 180 to 200 ms.
A payment waits for two or three rounds, so one slow round in a hundred sets its p99.

## What we tried for the tail

Each cell is one unaudited run of 42 to 66 s: CPU per payment in us, and p50 / p99 in ms.

| Set | Variant | Result |
|---|---|---|
| 1 | The first [pacing formula](batch-pacing.md) | 67.8, 317 / 2,432 |
| | A fixed interval of 30 ms | 71.1, 328 / 1,056 |
| | 3 partitions at 25 ms | 58.3, 395 / 2,086 |
| 2 | 69652c8, before the prefetch | 73.4, 266 / 934 |
| | 12e6d18 | 66.6, 218 / 707 |
| | The same with leader terms of an hour | 66.1, 216 / 656 |
| 3 | c6bf5d6 | 66.7, 198 / 755 |
| | `gc_percent` 900 | 67.8, 250 / 1,005 |
| | The same with 4 partitions | 61.9, 238 / 941 |
| | `gc_percent` 900, without compute slots, spare threads or the short time slice | 67.9, 224 / 960 |
| 4 | 444d282 | 73.1, 373 / 986; 70.6, 547 / 4,147; 72.4, 602 / 1,446 |
| | 23f72e3 | 65.4, 307 / 973; 64.4, 413 / 1,242 |
| | 7f709a2: the heap is populated ahead of its growth and collected less often | 64.3, 358 / 1,562; 64.1, 528 / 2,650; 64.7, 557 / 2,995 |

**Rarer collections did not help.** About 60% of the time of slow batches fell into the 20% of seconds in which their leader was marking. Yet both ways of collecting
less often made the tail longer, probably because these VMs are slow to provide new memory. We reverted 7f709a2. [Handing over before a collection](leaders-and-collections.md) worked.

Leader changes are not the cause either. The compute slots showed no gain in one run, but [do in alternating ones](leaders-and-collections.md#the-compute-slots-stay).
Fewer partitions are cheaper, but [two are too few](same-batch-credit.md#on-40-machines). A client's stream now spaces its messages by a sixth of its result latency, up to 10 ms (764e751); that was not timed by itself.

## A rejoin against the hardware

On an aged network with a fast set of VMs, three one-pass rejoins took 10.2 to 12.5 s for 2.6 GB, and their plain copies 4.6 to 5.2 s. The last download ended after 8.5 to 10.4 s.
From the third second on, the joiner's host was 85 to 95% busy. It received 250 to 450 MB/s, and spent 1.0 to 2.3 cores in the kernel. So CPU time is the limit, and the copy, which needs almost none in user mode, is out of reach on 4 cores.

| CPU-seconds in the first 14 s, mean of three profiles | |
|---|---|
| Receiving, with TLS | 1.7 |
| Verifying pages | 4.4 |
| Writing tables | 2.6 |
| Reading and replaying the tails | 5.1 |
| Executing the batches after the pivots | 4.9 |
| Signatures, mostly after it was ready | 1.9 |
| Everything else, with votes after it was ready | 9.0 |

The [late pivot](late-pivot.md#on-40-machines) was built to remove the fourth and fifth rows, and gained no time. A restart is those two rows alone, with 800 to 1,300 batches per partition.

With 13 joiners, every certificate needs all 27 survivors, which also serve 35 GB. The network then settled 19,000 to 33,000 payments/s, so a backlog grew until the first joiners voted.
With 30, the plain copies alone took 10 to 14 s, and a backlog of 23 s drains in about as long again at a peak throughput of 55,000 to 60,000/s.

## What we would build next

1. Overlapping rounds. A partition has one batch in flight, which forces six partitions and so six times the fixed cost: one partition took 38.5 us per payment, and six took 62.
2. Pages that change in place, for about 5 us (estimated) and most of the 10 KB that a payment allocates.
3. For a rejoin, a multi-buffer SHA-256 for pages, and extents in place of tables, for about 4 CPU-seconds (estimated).

## The figures of acab45a and 6d37c6d

Set A ran acab45a on newer processors, and set B ran 6d37c6d on older ones. Both had two archives and were aged by load. Latencies are p50 / p99 in ms.

| Measure | Target | Set A | Set B | Met |
|---|---|---|---|---|
| One validator, 2.4 to 2.6 GB | 10 s | 13.0, 13.1, 12.7 s | 16.7, 20.8, 13.6 s | no |
| A plain copy of as many bytes | slower than the rejoin | 7.2, 5.6, 6.1 s | 8.7, 8.0, 19.5 s | one of six |
| The joiner's CPU time | 25 s | 30, 30, 30 s | 40, 45, 32 s | no |
| Its peak memory | 2.5 GB | 3.6, 3.7, 3.7 GB | 3.9, 3.8, 2.9 GB | no |
| Worst window's p99 | 500 ms | 605 ms for all three | 851; 1,958; 2,048 ms | no |
| Restart with a current disk (not audited) | 4 s | | 5.2, 6.4, 6.0 s | no |
| 13 at once | 20 s | 20.9, 26.0, 27.4 s | | no |
| Settlement p99 meanwhile | 1 s | 10.2, 10.6, 5.2 s | | no |
| 30 at once, until ready | 20 s | 22.8, 25.5, 33.3 s | | no |
| The same, until the backlog is drained | 30 s | 44, 48, 61 s | | no |

| Measure | Target | Set A | Set B | Met |
|---|---|---|---|---|
| 30,000/s for 120 s | 100 / 250 | 145 / 416; 161 / 429; 143 / 573 | 269 / 1,152; 286 / 1,427; 301 / 1,440 | no |
| Its worst window's p99 | 500 | 570; 544; 883 | 1,638; 3,840; 3,354 | no |
| Its CPU time per payment and validator | 30 us at capacity | 62, 62, 63 us | 68, 69, 70 us | no |
| The same for 40 s, and one merchant receives half | 100 / 250 | 170 / 640 | | no |
| 40,000/s for 120 s | | 188 / 582, at 52 us | | |
| 55,000/s for 30 s | | 490 / 2,112, at 41 us | | |
| A balance read at 30,000/s: gRPC; the Go client, with its proof * | p99 10 | 5 / 20; 14 / 67 | | no |
| A payment lookup, likewise * | p99 10 | 23 / 139; 45 / 248 | | no |

\* The worst of three series of about 180 calls, from the loaded client VM. A call that reads nothing took 5 / 17.
