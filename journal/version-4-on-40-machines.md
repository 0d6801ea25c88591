# Version 4 on 40 machines

## The question

On one machine, version 4 rejoins as fast as a plain copy to the shared disk. That says nothing about links, about the network stack of small VMs, or about the
31st-fastest voter. So: where does the time go on 40 separate machines, now that execution is cheap, for one joiner, 13 and 30, and at 70,000 payments/s?
The answer chooses the next work on speed. The smallest cluster that answers it is the large layout without archives, with 0e0bb7a on the same machines as the control.

## Method

All figures are measured, on one set of 40 VMs of 4 cores and a load generator's of 8, in 18 minutes (54 core-hours). The workload is Corvane's, with the past of 15 minutes
and no archives. Version 4 is ae47fd8c. 0e0bb7a ran first, once, so **the two did not alternate**. Each has three wipes under one load, and every other row is one run. Every audit
passed, from state, and every payment was credited.

These hosts were more crowded than those of [the first table](where-the-time-goes.md). The mean node lost 12 to 17% of its time to other guests, and the worst 59%. The single
joiner's VM lost 39%, and a plain copy to it took 12 to 17 s instead of 8 to 11. So compare within this table, and not with that one.

## Rejoin

Three figures are the seconds at which half, 90% and all of the joiners had finished. The phases of one joiner are those of its slowest wipe.

| | 0e0bb7a, 1 | Version 4, 1 | 13 | 30 | Restart |
|---|---|---|---|---|---|
| **Took** | **24.6, 26.5, 22.3** | **20.5, 19.5, 19.7** | **22.7** | **43.2** | **5.7** |
| Limit: the download at a joiner's best second | | 12.9 (2.7 GB at 206 MB/s) | 5.6 (2.3 GB at 413) | 7.5 (2.3 GB at 312) | |
| Plain copy in that run | 11.7, 15.1, 13.7 | 14.4, 17.1, 16.0 | | | |
| Last partition's pivot chosen | | 6.3 | 8.8 / 12.7 / 13.7 | 9.1 / 13.1 / 16.8 | |
| State stored | 18.4, 21.5, 19.4 | 18.4 | 12.9 / 20.4 / 20.9 | 13.8 / 25.1 / 35.8 | 2.8 |
| Ready | as above | 20.5 | 14.0 / 22.6 / 22.7 | 16.3 / 27.7 / 43.2 | 5.7 |
| A joiner's CPU-seconds | 49, 49, 42 | 32, 32, 33 | 36 | 74 | 14 |
| Joiners while downloading: computing | | 39% | 44% | 43% | 63% |
| Network and other processes | | 11% | 22% | 23% | 4% |
| Disk; other guests | | 2%; 39% | 2%; 18% | 2%; 23% | 3%; 20% |
| Waiting | | 9% | 13% | 10% | 10% |
| Settlement p50 / p99 meanwhile, ms | 515 / 1,997; 554 / 2,355; 365 / 1,536 | 245 / 1,920; 172 / 902; 723 / 3,149 | 707 / 2,790 | 2,611 / 21,299 | 187 / 362 |
| Backlog drained | 25.7, 36.9, 22.3 | 23.5, 19.6, 19.7 | 22.7 | 43.2; nothing expired | 5.7 |

No run of one or 13 joiners was valid. The 30 joiners' CPU time is counted until the last was ready, so it includes up to 27 s of voting.

- **Joiners are busy, and no longer wait.** Thirty waited for 10% of their time instead of 28%, and each uploaded 102 MB/s to the others. Sharing works, and costs CPU time that these VMs lack.
- **The last ones were slower machines.** They lost 8 to 18 s more to other guests than the median joiner. One of the 30 instead computed for 12 s more.
- **I guessed wrong about the joiner's CPU time.** The libraries suggested about 10 s. [Its profile](version-4-joiner-cost.md) has the rest. A restart, which downloads nothing, alone takes 14 s.

## Payments

| | 0e0bb7a at 30,000/s | Version 4 at 30,000/s | Version 4 at 70,000/s |
|---|---|---|---|
| Whole run, p50 / p99, ms | 419 / 2,381 | 248 / 2,509 | 269 / 6,093; stopped after 46 s |
| Median second, p50 / p99, ms | 393 / 979 | 230 / 570 | 269 / 534 |
| Seconds with a p99 above 1 s | 90 of 190 | 58 of 175 | 12 of 42 |
| Median batch; its limit | | 42 ms, 197 operations; 18 ms | 61 ms, 729 operations; 17 ms |
| CPU time per payment and validator | | about 49 us (1.47 cores) | 29 us |
| Hosts: computing; waiting; other guests | | 37%; 36%; 17% | 46%; 31%; 14% |

The runs at 30,000/s include the wipes. The limit of a batch is two round trips and three log writes, at their tenth percentiles.

| Step of the median batch, ms | 30,000/s | 70,000/s |
|---|---|---|
| Batch interval and build | 3.8 | 8.7 |
| Proposal transfer | 6.5 | 6.4 |
| Voter's queue | 1.5 | 9.3 |
| Execution and owner signatures | 5.1 | 8.8 |
| Prepare vote: write and transfer | 5.1 | 5.4 |
| Lock transfer | 8.6 | 8.5 |
| Commit vote: write and transfer, and the margin | 6.5 | 6.2 |
| Certificate write and apply | 4.5 | 7.1 |

From these two points a batch takes about 35 ms plus 36 us per operation, where 0e0bb7a took 27 ms plus 84 us on less crowded hosts. 0e0bb7a saturated at 61,000/s; version 4 kept up with 70,000/s for 34 s.

## What stands in the way

1. **One leader with stalled writes ended the trial at 70,000/s.** Its partition certified three batches in 6 s, and its certificate writes took 4.3 s of that. A round change then
   deposed it, after about 1.5 s. Slow steps triple the round timeout, a leader does not judge the first two batches of its term, and its resignation waits for the stalled write.
   [In virtual time](bugs/stalled-leader-keeps-its-term.md), such a term takes 4.5 s, and 1.35 s with a trial fix that is not committed.
2. **At 30,000/s the tail is not in the batches, and the load generator's process is at least part of it.** The slowest 1% of batches took 108 ms, but the slowest 1% of payments took 2,181 ms. Of that, 320 ms
   passed before the submission and 1,499 ms between a certificate and the client's result. The p99 rose to 2 to 3 s about every 10 to 20 s.

   | Evidence from the runs with one joiner and with a restart | Conclusion |
   |---|---|
   | In 19 and 6 samples, at least 3,000 due payments were not submitted yet, and up to 32,000. That lower bound is the due payments, less those pending and those settled by the end of that second. By its contract the client blocks only at a million pending ones, and there were at most 68,264 with one joiner. | The generator fell behind by up to 1 s or more, without backpressure from the nodes. |
   | With one joiner, the median second with a p99 above 1 s had 156 batches and a largest lag of 0 ms. The median one with a p99 under 0.5 s had 148 batches and 72 ms. | Entry nodes did not lag in applying batches. The lag does not cover their API. |
   | The same process takes a sample every second. Only four gaps exceeded 1.1 s, and the longest was 1.8 s. | It was slowed, and rarely paused as a whole. |
   | It used 107 us of CPU time per payment, or 3.2 of 8 cores. At 70,000/s it used 62 us, and the p99 stayed under 0.8 s for 30 s. | The rate alone does not cause the spikes. |
   | 0e0bb7a's run has 9 samples with such a backlog. | The cause is not in version 4. |

   The data **cannot tell a crowded host from a fault in the client or the generator**, such as a contended lock or garbage collections. The fourth row favours the host. All profiles are of validators,
   from the first seconds of the load. The report needs the generator's stolen time and collections in each second, and its profile during a spike. Until then, these p99 figures are only upper bounds for the network.
3. **The fixed part of a batch is now most of it.** A payment takes five to six batch periods, so a p50 of 100 ms needs batches near their limit of 18 ms. Building ahead would save only the 4 ms of the build.
4. **The joiner's CPU time**, on VMs that have little more than two cores left.
