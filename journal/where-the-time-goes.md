# Where the time goes at 0e0bb7a

This is the first table of its kind, and the baseline for protocol version 4. Its figures were measured on 0e0bb7a before that work began,
and are not repeated here. Those marked "estimated" or "published" were not measured. The largest cluster that could be had
was 500 machines, so the small layouts have 480 instead of 960.

## The numbers

**Rejoin time** matters most: from process start on an empty data directory until the validator has verified every chain, rebuilt
every outbox and votes in every partition. A run is **valid** only if the load was held, every 10 s window's settlement p99 was under
500 ms, and the audit passed. **Settlement** runs from a payment's scheduled submission to its certified credit. **Capacity** is the
highest rate that is valid for 120 s. Short trials overstate it, because checkpoints start late.

**The Corvane workload** is that of `docs/performance.md`: 40 validators, 250,000 chains, 2 GB of records, 30,000 payments/s, Zipf(1.1)
over 10,000 merchants, a tenth through 16 relays, default tuning. The runs below had the state of 15 minutes of load.

| Layout | Machines | Partitions | Clients |
|---|---|---|---|
| Large | 40 of 4 cores, and 2 archives | 6 | 40 |
| Small | 480 of 1 core, one node each | 12 | 8 |
| Dense | 480 of 1 core, two nodes each | 24 | 8 |

All are shared AMD EPYC VMs, 2 to 3 ms apart. In the large layout the median VM lost 4% of its time to other guests, and the worst
tenth lost 41 to 52%. Every figure is one run. Large runs with one and 30 joiners, and the small one with 30, passed an audit. The other rejoins had
only their balances and credits checked, and the plain loads only their counts. Shares of time come from each host's `/proc`, sampled during the run.

## Rejoin

Three figures are the seconds at which half, 90% and all of the joiners had finished.

| | Large, 1 | Large, 13 | Large, 30 | Small, 1 (12 nodes) | Small, 30 (360 nodes) |
|---|---|---|---|---|---|
| **Took** | **15.7, 14.1, 13.9** | **24.9** | **46.3** | **6.5, 6.8** | **16.5** |
| Limit: one copy over the joiner's link | 6.9 (2.7 GB at 390 MB/s) | 6.9 | 6.7 | 2.5 (its best plain copy) | 2.5 |
| Plain copy in that run | 11.5, 8.7, 7.8 | 14.3 | 29.3 | 3.4, 2.5 | not run |
| Pivot chosen | 0.2 to 0.4 | 0.2 / 0.2 / 0.3 | 0.2 / 0.3 / 0.6 | 0.5 / 1.0 / 1.1 | 0.6 / 1.2 / 3.1 |
| State stored | 11.4 to 12.5 | 15.4 / 17.3 / 20.5 | 18.2 / 20.4 / 31.2 | 3.7 / 4.4 / 4.6 | 7.6 / 10.0 / 13.3 |
| Tail replayed | 12.7 to 13.4 | 16.5 / 18.6 / 21.9 | 18.9 / 21.6 / 32.9 | 4.3 / 4.9 / 5.1 | 8.7 / 10.6 / 13.8 |
| Ready | as above | 18.1 / 21.5 / 24.9 | 20.4 / 22.9 / 46.3 | 5.2 / 5.6 / 6.5 | 10.9 / 11.7 / 16.5 |
| Joiners up to 90%: computing | 60% | 50% | 39% | 44% | 33% |
| Network, outside the process | 23% | 19% | 19% | 22% | 22% |
| Disk; other guests | 2%; 6% | 2%; 12% | 2%; 12% | 0%; 14% | 0%; 12% |
| Waiting | 10% | 17% | 28% | 18% | 33% |
| Settlement p50 / p99 meanwhile, ms | 301 / 643; 304 / 3,059; 285 / 627 | 3,482 / 14,438 | 14,643 / 39,322 | 298 / 602; 269 / 515 | 8,602 / 18,022 |
| Backlog drained | | 25.6 | 63.4; one payment expired | | 26.4 |

- **One joiner is busy.** It uses 33 to 38 CPU-seconds, and more than half of that executes payments.
- **Thirty joiners wait** for the ten survivors: for 8 s they receive about 100 MB/s each, because a joiner serves only whole partitions.
  The last two lost half of their time to other guests, and one of them needed 12 s more to catch up.
- **With 13 joiners, every batch waits for the slowest of 27 members.** Those had 5% idle time, and batches took about 500 ms.
- **The p99 of 3,059 ms** coincided with one leader that kept its term for at least 4 s with batches of 310 to 390 ms.

## Payments

| Layout, offered rate | Settled | p50 / p99, ms | Median batch | CPU per payment and validator | Hosts idle |
|---|---|---|---|---|---|
| Large, 15,000 | all | 150 / 340 to 410 | 36 ms, 96 operations | 110 us | 35% |
| Large, 30,000 | all | 226 / 450 in the median second | 50 ms, 282 | 68 us | 30% |
| Large, 45,000 | all | 400 / 930 to 2,270 | 95 ms, 767 | 50 us | 26% |
| Large, 90,000 | 61,000/s | seconds | 210 ms, 2,379 | 40 us | 23% |
| Small, 30,000 | all | 280 / 576 | 61 ms, 246 | 90 us | 66%; leaders 21% |
| Small, 60,000 | all | 318 / 610 | 78 ms, 519 | 52 us | 60%; leaders 20% |
| Small, 120,000 | 105,000/s | seconds | 177 ms, 1,666 | 44 us | 49%; leaders 14% |
| Dense, 30,000 | all | 608 / 7,066 with a wipe | 112 ms, 179 | 146 us | 43%; leaders 10% |

- **A batch takes about 27 ms plus 84 us per operation.** The leader builds, the proposal travels, and the 31st-fastest voter executes
  and checks signatures, one after another. A payment takes three or more such periods. Its delays and fsyncs alone need about 50 ms (estimated).
- **Slow members set the tail.** With ten validators paused, or with four busy loops on each of ten hosts, the p99 reached 5 s. With three paused it reached 1.2 s.
- **On small machines only the leader works.** It sends 33 MB/s, because proposals under 160 KB go to all 39 members directly.
- **The dense layout collapsed in one partition for 20 s**, with a window of 13.6 s. Its leaders' hosts had no idle time, so batches took
  300 to 1,100 ms whatever their size. The batch limit shrank, messages filled it, and only 150 of 6,000 waiting operations entered each batch. Six leaders in a row failed alike.
- Of 74 us per payment in a replay on a Xeon, owner signatures took 18, votes 7, channels 10.5, the store 7.4, and the rest of execution about 20.

On one idle machine of 32 cores, four unpinned validators hide most of this. They rejoin in 8.9 s and 29 CPU-seconds, against a plain copy of 2.4 s.
They settle 40,000/s with a worst p99 of 107 ms, and 100,000/s with 909 ms, on 4.9 cores each. So use that machine for CPU time, and separate ones for the tail.

## What the tables say to do

| Observation | Kind | Work |
|---|---|---|
| One joiner computes for 60% of its time, more than half of that in execution | Busy | Give it less to do: version 4's executor and rows |
| Thirty joiners wait for ten survivors | Waiting | Share pieces between joiners |
| The network saturates with 23% of its cores idle | Waiting | Shorten the serial path of a batch |
| Slow members set the p99 | Tail | Move leadership and clients away from them |
| State grows with every pair of chains | Data | Streams between partitions |

## Cliffs

From four validators of 2 cores on one machine, at 12,000 payments/s.

| Case | New or small | Pushed |
|---|---|---|
| The channels of one week at 3,000/s | p99 175 ms | 4,900 to 7,800/s settled, p99 7 to 14 s; rejoin 90 s. State reaches 18 to 51 GB in a year (estimated). |
| 10 million chains | p99 175 ms | 4,600 to 9,300/s settled, p99 6 to 31 s; rejoin 84 s |
| One watch stream per merchant, at 6,000/s | p50 26 ms | 6,144 of 10,000 accepted; p50 230 ms |
| A balance read | | 235 us of node CPU, or 1 ms verified |
| A wiped archive | | 11 to 18 s per million payments since the last daily snapshot: about 50 minutes for a day (estimated) |

## Targets

These are the goals. Compare with 0e0bb7a alternately on the same machines, and report the time lost to other guests. Capacity and latency are separate operating points.

| Measure, in the large layout unless stated | 0e0bb7a | Target |
|---|---|---|
| **Rejoin of one validator** | 14 to 16 s, not valid | **8 s, valid, and no slower than the plain copy** |
| The joiner's CPU time | 33 to 38 s | 12 s |
| State, rejoin time and p99 after a year of history | collapses within a week | within 10% of a network that is 15 minutes old |
| Restart with a current disk | 4 s (`docs/performance.md`) | 2 s |
| 13 joiners: 90% ready; settlement p99 | 21.5 s; 14 s | 10 s; 500 ms |
| 30 joiners: 90% ready; backlog drained | 22.9 s; 63 s | 11 s; 20 s, and nothing expires |
| **Capacity** | between 15,000 and 30,000/s | **100,000/s**, at 25 us per payment and validator |
| Settlement p50 / p99 at 30,000/s | 226 / 450 ms | 100 / 250 ms |
| Ten members paused or starved: p99 | 5 s | 1.5 s for two seconds, then 500 ms |
| One chain sends 10,000/s, or receives 30,000/s | not run | valid |
| Small layout: rejoin; p99 at 30,000/s; capacity | 6.5 s; 576 ms; none valid | 3.5 s; 300 ms; 200,000/s |
| Dense layout, with a wipe: worst window's p99 | 13.6 s | 500 ms |
| One node with 8 million chains at 8,300/s, on one machine: rejoin; memory | 50 s, not valid; 4.4 GB | 10 s, valid; 4 GB |
| **National scale:** 100 million chains and 100,000/s on 40 validators of 12 nodes | not run | **a valid rejoin in 15 s** |

The national scale is India's UPI after four more years of its growth, at a peak of four times the average, with a quarter of its users.

## Peers

| System | Result |
|---|---|
| Firedancer (published) | 89 million accounts loaded and caught up in 19 s, on 38 cores; 20,000 to 40,000 signatures/s per core |
| SPEEDEX (published) | 200,000 individually signed transactions/s on 48 cores, with BFT |
| Mysticeti (published) | 200,000/s ordered in 0.5 s between regions, without client signatures or state |
| FastPay, beside f5c4ce1 | Cairn did 1.7 times its payments per CPU-second at 4 validators, and 25 times at 40 |

## Hardware limits

Measured once each. Expect a factor of 2 between machines.

| Operation | Cost |
|---|---|
| curve25519-voi batch verification with cached keys, at 64 / 256 / 4,096 signatures | 23 / 17 / 15 us each. AVX-512 IFMA through Rust gains only 1.4 times. |
| A certificate of 27 votes | 620 us. BLS is slower. |
| SHA-256: single; two-way; 16 lanes | 0.98; 0.82; 0.44 CPU-s per GB |
| TLS receive; direct write; buffered write | 0.77; 0.13; 1.4 CPU-s per GB |
| Pebble per key: overwrite; read among 2 million | 7; 16 us |
| Between two VMs of 4 cores | 190 MB/s from one peer, 390 MB/s from four; 4 to 5 CPU-s per GB received, and 45 us per message at each end, outside the process |
| A small fsync on those VMs | 1 to 2 ms |
