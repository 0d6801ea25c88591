# The CPU time of a voter at equal loads

## Problem

Protocol version 4 should need 40% less CPU time per payment than 0e0bb7a, in `cairn bench voter` at 30,000 payments/s.
The [first comparison](version-4-engine.md#cpu-time-of-a-voter) gave 10%, but every recording had a backlog, also at half of the rate.
All figures here are measured on an otherwise idle machine with 32 AMD EPYC cores, unless marked.

## The cause of the backlog

One recording of version 4 sampled the leader's metrics every 3 s:

| Seconds of load | Operations/s | Batches/s | Leader's cores | Round timeouts so far |
|---|---|---|---|---|
| 0 to 9 | 30,000 | 150 | 3.9 to 4.5 | 2 |
| 9 to 12 | 447 | 2 | 1.1 | 8 |
| 21 to 24 | 188 | 0 | 0.8 | 22 |
| 24 to 27 | 78,458 | 85 | 5.6 | 28 |

So nothing was overloaded. From second 9 on, all six partitions stood still together for about 3 s of every 4, with one round timeout each.
A leader hands over when a long garbage collection is imminent, and when its batches are slow. In a real network the successor leads at once.
The recorder's other members cannot lead: they time out one leader after another until the real node's turn comes again.
The fault is the recorder's, and 0e0bb7a has it too. The documented explanation of a high recorded latency, an overloaded leader, was a wrong guess here.

| Option | Result |
|---|---|
| Stretch time for both builds | Not built: it overstates timer-driven work, and does not prevent a handover. |
| Let the stub members declare themselves unfit to lead | Not built: a slow leader hands over even then. |
| `replica.proposals.keeps_terms`: no handover within a slot | Chosen. It replaces `keeps_shared_terms`, which covered one of the reasons. |

The divisor is now the growth of the replayed node's `cairn_operations_total`. It was the number of payments that clients saw settle.
