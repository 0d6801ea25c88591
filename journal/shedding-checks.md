# A leader's host skips the other partitions' signatures

## Problem

With [drafts](drafts.md), at 80,000 payments/s on 40 VMs of 4 cores, some leaders certified 20 to 25 batches per second and others 6 to 12 (**measured**, one run).
The slowest batches waited for the leader at every step, and not for voters. Hosts were 64 to 92% busy on average, and leading adds about one core (estimated), so a slower host saturates when it leads.
Owner signatures of other leaders' batches are 39% of a node's CPU time, or 0.85 cores (**measured**, six profiles).

## Options

| Option | Verdict |
|---|---|
| One compute slot while the node leads | Not built. That thread still gets about 0.7 cores (estimated). |
| Every voter whose checks are usually late defers them | Not built. Up to 12 would, and each lock would wait for the slowest of the other 28. |
| **A busy leader defers them until the lock is late** | Built, as `replica.shed_below_spare_cores`. At most one member per partition defers, and only while the others reach the durability margin. |

Such a node casts no prepare vote, and a commit vote needs no check. If no lock arrives within the previous batch's duration, it checks, and defers nothing for a second.

## Result

**Measured** on 40 VMs of 4 cores at 70,000/s for 45 s, without an audit, in the order of the columns. The mean node lost 10 to 13% of its time to other guests.

| Threshold in spare cores | 0 (off) | 0.8 | 2 (always) | 0 | 0.8 | 0 |
|---|---|---|---|---|---|---|
| Median batch, ms | 58 | 51 | 62 | 53 | 50 | 45 |
| Slowest 1% of batches, ms | 309 | 223 | 277 | 278 | 197 | 229 |
| In those: the leader's receipt of votes, its certificate write and its apply | 128 | 74 | 98 | 95 | 68 | 93 |
| Settlement p50 / p99, ms | 582 / 2,598 | 262 / 947 | 310 / 1,357 | 480 / 1,894 | 286 / 826 | 477 / 2,202 |
| Latest submission of the load generator, ms | 2,177 | 390 | 313 | 1,443 | 331 | 2,234 |

**The settlement figures do not show the gain**: in all three runs without shedding, the generator's VM stalled for seconds. Its bursts may also have lengthened their slowest batches.
The default is 0.8 on the weaker evidence that the leader's own steps were a quarter shorter in both runs, and the median batch no longer. No run was valid.
It has not been measured on one-core machines that host two nodes, where it also applies.
The condition on the margin ignores the halves of a split header. If a half then lacks votes, one batch waits up to 80 ms, and its leader stops splitting for 3 s (reasoned in a review).
