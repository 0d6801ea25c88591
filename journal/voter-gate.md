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
With handovers disabled, a trace of one recording had 21 forecasts of a collection, 2 to 4 s apart, and no resignation for slowness.
The fault is the recorder's, and 0e0bb7a has it too.
The documented explanation of a high recorded latency, an overloaded leader, was a wrong guess here.

| Option | Result |
|---|---|
| Stretch time for both builds | Not built: it overstates timer-driven work, and does not prevent a handover. |
| Let the stub members declare themselves unfit to lead | Not built: a slow leader hands over even then. |
| `replica.proposals.keeps_terms`: no handover within a slot | Chosen. It replaces `keeps_shared_terms`, which covered one of the reasons. |

The divisor is now the growth of the replayed node's `cairn_operations_total`. It was the number of payments that clients saw settle.

## Result

**Version 4 needs 31% less CPU time, so it misses the goal of 40%.** That would be 31.6 us, or 4.5 us less.

```sh
cairn bench record --stream stream --seed 42 --warmup 35s --protocol-version 4   # 0e0bb7a has no --protocol-version
cairn bench voter --stream stream --cpu-profile voter.pprof
```

The builds are 0e0bb7a and abe7b58f, each with the two changes above, which a voter does not execute. Time was not stretched. Both recorded at once,
on 16 cores each. The replays alternated, and each measured period of 30 s overlapped only with the other build's start and warm-up.

| | 0e0bb7a | Version 4 |
|---|---|---|
| Microseconds per executed payment, in the order of the runs | 52.6, 49.5, 53.1 | 39.4, 36.1, 35.0 |
| Median | 52.6 | 36.1 |
| Executed payments | 899,835 to 900,038 | 899,758 to 900,389 |
| Batches, and mean payments in each | 4,500 of 200 | 4,500 of 200 |
| Recorded latency, p50 and p99 | 87 ms, 142 ms | 80 ms, 138 ms |
| Peak memory, median | 2.26 GB | 1.74 GB |

The three pairs gave 25%, 27% and 34% less, and the means 29%. There is one recording for each build, and its state has no past load.

## Where the time goes

Microseconds per payment, over the three profiles of each build. Each sample counts once, by the functions in its stack.

| Cause | 0e0bb7a | Version 4 |
|---|---|---|
| Owner signatures | 13.5 | 12.9 |
| Votes: checking locks and certificates, and signing | 5.3 | 5.7 |
| Execution, evidence, commit and savepoints | 18.3 | 6.8 |
| Decoding the body | 1.4 | 1.1 |
| Batch log, its callbacks and the store's background work | 4.9 | 2.8 |
| Garbage collection | 1.5 | 0.4 |
| Transport, consensus, event loop, scheduler and the rest | 4.6 | 4.3 |
| In the process's mean CPU time, but in no sample | 2.2 | 2.9 |

Of version 4's 6.8 us, execution takes 4.0, the commit 1.8, and writing and merging savepoints 0.4. Signatures take 18.6 us, about as much as in 0e0bb7a;
the rest of the profile has halved, from 30.7 to 15.4 us. The missing 4.5 us would be two thirds of the engine's time, so they more likely have to come from signatures.
