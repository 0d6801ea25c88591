# A leader does not collect garbage

All figures are **measured** on 40 VMs of 4 cores, with 6 partitions and 40 clients, and were not audited.

## Problem

No run was valid, because some 10 s window always had a settlement p99 above 500 ms. [Collecting less often](cost-and-tail-on-40-machines.md#what-we-tried-for-the-tail)
had made that worse, from which we had wrongly concluded that the collector was not the cause.

## Method

A temporary patch logged the time of each step of each batch on every node, each host's CPU time ten times a second, and each collection. It also let
a request change a setting of a running node. So the variants alternate every 12 to 20 s, on the same VMs and under one load. Separate runs had differed more than the variants do.

A model that sends random payments through the logged batches gave p50 / p99 of 122 / 366 ms, where clients saw about 155 / 430. Lagging entry nodes added only 3 / 8 ms to it.
So settlement takes three batch cycles, and its tail is that of the cycles.

| Batch cycle at 30,000/s, ms | Count | Mean | p99 |
|---|---|---|---|
| The leader is not marking | 34,713 | 45 | 100 |
| The leader is marking | 1,284 | 99 | 276 |

Marking took 120 to 330 ms of every 6 s on most nodes, and overlapped two thirds of the cycles above 120 ms. The slow cycles also concentrated on a few hosts, which were 66 to 74% busy
with the work that took 56% of the median host. Their votes were in time, so the [miss rate](leader-choice.md) did not show them.

## Options

Each row adds to the one before, except the last two, which each add to the third. Cells are means of three slots of 16 s, on slower VMs.

| Variant at 30,000/s | Cycle, mean / p99 | Modelled settlement, p50 / p99 | Kept |
|---|---|---|---|
| None | 57 / 173 | 195 / 578 | |
| Hand over before a collection, to a member that has just had one | 55 / 147 | 187 / 468 | yes |
| Skip hosts 8 points above the median utilization, averaged over 4 s | 51 / 121 | 171 / 416 | yes |
| CUBIC instead of BBR | 52 / 121 | 169 / 400 | no gain |
| The proposal tree from 1 MB in all, not 6 | 66 / 153 | 217 / 550 | no |

At 48,000/s the two kept changes took the cycle from 157 / 460 to 128 / 341. Cycles under a marking leader fell from 3.6% to 0.3%. The cost is about twice as many
terms. A handover pauses for 10 ms, and its first two cycles take a fifth longer.

| Variant at 42,000/s, other VMs, three slots of 12 s | Cycle, mean / p99 | Kept |
|---|---|---|
| Any member forwards proposals | 95 / 259 | |
| Members that miss certificates forward last | 88 / 240 | yes, though the slots differ by more than this |
| No tree below 20 MB | 91 / 214 | no: the gain is unresolved, and a real link of 1 Gbit/s would need 65 ms for the copies |

Not built: suspending the collector during a term. Ten seconds allocate 2.5 to 4 GB, and the first touch of that memory is what made rarer collections worse.
Marking itself would be short with the chains' slots and states outside the Go heap. The slots alone are 137 MB with pointers.

## The compute slots stay

The design expected them to become unnecessary once execution left the consensus loop. Settlement p50 / p99 in three slots of 20 s:

| Threads | Compute slots | ms |
|---|---|---|
| 6 | 3 | 158 / 432, 151 / 451, 154 / 397 |
| 4 | none | 192 / 547, 151 / 432, 180 / 579 |
| 16 | none | 183 / 704, 163 / 493, 191 / 669 |
| 6, with batches every 70 ms instead of 42 | 3 | 176 / 398, 178 / 445, 184 / 458, with 10% less CPU time |

## The load generator

On one set of VMs the generator's lost 40 to 50% of its time to other guests, which added about 100 ms to every payment. There, 40 new clients took 2 s for
their 240 streams, and the backlog spoiled the first window. A benchmark now opens the streams before its load.

## Four partitions

With the in-place ledger, on one set of VMs, two slots of 15 s gave 143 / 328 and 127 / 270 with six partitions, at 62 us per payment. Four gave 138 / 309 and 123 / 235, at 55 us.
