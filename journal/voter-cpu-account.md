# A voter's CPU time, with the kernel's part

## Problem

`cairn bench voter` at 30,000 payments/s should need 40% less CPU time than 0e0bb7a. It needed [29% less](payment-cost.md), so 6 us per payment had to go.
All figures are microseconds per payment, and measured unless marked. One of them is 200 us per batch, since a batch has 200 payments.

## The account

`perf record -g` sampled the node for 20 s at 2 kHz, with 200 MB of records, on a VM of 32 AMD EPYC cores that has no cycle counters. Each sample counts once, by its stack.
Each profile is one run: before (896094bf) at a load average of 7, and after (5e251e7f) at one above 100, which hides some wake-ups. The limits are estimates.

| Cause | Before, user + kernel | After | Limit | How the limit is counted |
|---|---|---|---|---|
| **For each payment** | **17.0 + 1.0** | **14.5 + 1.2** | **7.7** | |
| Owner signatures, of which a voter checks half | 8.5 + 0 | 6.1 + 0.3 | 5.1 | The library's multiplication alone, for groups of 100 |
| Decoding the draft, choosing signatures, checking the built body | 1.1 + 0 | 1.1 + 0 | 2.3 | With the next three: the prototype executor, in a warm cache |
| Build | 4.3 + 0 | 4.4 + 0.2 | | |
| Commit | 1.5 + 0 | 1.4 + 0.1 | | |
| Saves and merges | 0.3 + 0.3 | 0.3 + 0.4 | | |
| Evidence, index of credits, traffic counters | 0.7 + 0 | 0.7 + 0 | 0.3 | Two cache misses and one hash |
| Garbage collection, and the first touch of a growing heap | 0.3 + 0.6 | 0.3 + 0.3 | 0 | |
| Maintenance and the rest | 0.2 + 0 | 0.2 + 0.1 | 0 | |
| **For each batch** | **11.2 + 8.0** | **9.6 + 5.7** | **7.9** | |
| Checking a lock and a certificate, signing two votes | 5.5 + 0 | 4.4 + 0.2 | 3.9 | The library's multiplications and signatures alone |
| Three log writes with fsync | 0.6 + 2.5 | 0.6 + 2.5 | 1.6 | Six requests to the virtual disk, of 50 us each, and one copy |
| Progress file | 0.2 + 0.2 | 0.2 + 0.2 | 0.1 | One write |
| Consensus, the replica and its loop | 2.8 + 0 | 2.9 + 0.1 | 0.5 | The same code at warm speed |
| Transport: four messages in, two out | 0.8 + 0.8 | 0.7 + 0.6 | 1.0 | Six system calls, and 60 KB through TLS |
| Waking threads, and Go's scheduler | 0.8 + 2.2 | 0.7 + 1.5 | 0.8 | One wake-up of 40 us for each message |
| Go's monitor thread | 0.5 + 2.3 | 0.1 + 0.7 | 0 | |
| **Sum** | **37.1** | **31.1** | **15.6** | |

Half of the time is a fixed cost of each batch, 3.8 ms before and 3.1 ms after. The node made 7,850 context switches per second, or 52 per batch, and more than half were the monitor thread's.
SHA-256 takes 1.3 us in all, of which 0.9 already run in 16 lanes. Allocation takes 2.0, for 2.7 KB per payment and 385 objects per batch.

## Changes

Builds that each lacked some changes replayed one stream of 15 s, three at once on an idle machine, four times.

| Build | Runs | Mean | Context switches per second: monitor, others |
|---|---|---|---|
| With every change | 28.1, 30.1, 30.3, 30.2 | 29.7 | 820, 3,030 |
| Without the slow monitor thread | 29.7, 30.6, 31.1, 31.4 | 30.7 | 1,990, 2,970 |
| Without the other six changes | 28.9, 30.2, 30.3, 31.4 | 30.2 | 390, 3,330 |

An earlier comparison of six builds at once could not separate those six: two copies of one build differed by up to 0.8. It gave the slow monitor only 0.4. So their own gains are estimates from the profiles.

| Change | Gain by itself |
|---|---|
| The monitor thread stays slow | 1.0 |
| A vote is written to an idle connection at once. What the kernel does not accept goes to the writer. | 0.2, estimated. I had expected 0.5. |
| Credits are indexed on the thread that has applied the batch, and a partition without watch streams wakes nobody. | 0.1, estimated |
| A vote's excluded chains need no scan while none can be excluded. | 0.1, estimated |
| A draft is decoded into the memory of the previous one. | 0.1, estimated |
| The progress file is opened without the network poller. | Under 0.05, estimated |
| The outcome index is prefetched for IDs that are out of order. | None here, where IDs arrive in order. Those lookups took 2% of the CPU time of 40 machines at 90,000/s. I did not measure there again. |

With the six changes the monitor woke twice as often, which takes back 0.4 of their gain. I did not find out why.

[Hints for square roots](point-hints.md) saved the most: 3.3 us between the two profiles.

### The monitor thread

The runtime's `sysmon` thread backs off to 10 ms while it finds nothing to do. But it stops when all processors are idle, and the next system call restarts it at 20 us, which is 70 with the timer slack.
A voter at this load is idle hundreds of times per second. Five variants replayed one stream at once on an idle machine, three times:

| Variant | Runs | Median difference |
|---|---|---|
| Unchanged | 38.5, 34.8, 33.9 | |
| A goroutine keeps one processor, in a `nanosleep` that the runtime does not see | 37.0, 33.6, 32.4 | -1.5 |
| Log writes give up their processor at once, by `runtime.entersyscallblock` | 39.1, 36.0, 34.5 | +0.6 |
| Both | 37.0, 34.0, 32.8 | -1.2 |
| `GODEBUG=schedtrace=2000000000`, which also keeps the thread from stopping | 36.3, 33.7, 32.5 | -1.4 |

I chose the goroutine, because it can be stopped. A slow monitor takes a processor from a blocked system call only after up to 20 ms, which would hurt a restore or a saturated node.
So `node/sysmon` holds the processor only after a second in which at most 5% of the goroutines waited 1 ms to run, and not in an idle process.
**A saturated node therefore gains nothing**, like the one at 70,000/s in the earlier entry. I have no measurement of it on separate machines.

A review found that this rule cannot see the stall in which every processor is in a system call, because nothing then becomes runnable. With two processors, both blocked,
a timer of 1 ms took 5 to 6 ms instead of 1.3 (medians, measured there). So the node also needs four processors beyond one for each partition's log, which excludes one-core machines.
The review also measured a cost: stopping the world takes 0.17 ms instead of 0.1.

A larger timer slack for that thread alone needs a privilege, and the threads that it starts would inherit it. On all threads it would lengthen the sleep with which an idle processor waits before it takes work.
The profile had promised 2.4 us: samples at the end of a sleep overstate a thread's time.

## Not taken

| Option | Gain, estimated | Why not |
|---|---|---|
| Log writes through `io_submit` or io_uring | 1 to 2 | The kernel's workers would do the same work outside the process. |
| No write of the inode with each fsync | 0.6 | This ext4 has no journal, and so stores the modification time. A process cannot turn that off. |
| The progress record without a goroutine of its own | 0.3 | A hung key directory would stop the partition. |
| Index credits only while a client waits | 0.3 | One nearly always does, except in this benchmark. |
| Drafts only for larger batches | 1 | It would fit the threshold to the benchmark, at a cost in latency. |
| Execute a built block once; do not decode the built body | 0.5 | Those passes are why a node cannot build what it would reject. |
| Reuse the memory of applied batches | 0.3 | Readers and streams keep them for an unknown time. |
| Outcomes outside the Go heap | 0.4 | The heap stops growing once they begin to expire, so only the first minutes gain. |

## Result

**The gate is met.** Each build made its own recording with the defaults, and both replayed at once on an idle machine of 32 cores, as in `test/measurements/voter.sh`.

| Commit | 0e0bb7a | Version 4 | Less | Batches of each |
|---|---|---|---|---|
| 5e251e7f, with the excluded chains | 46.4, 50.6, 49.8 | 27.4, 30.0, 29.3 | 41.0, 40.8, 41.1% | 4,500 and 4,500 |
| dea1c549 | 51.7, 51.3, 50.7 | 30.0, 29.1, 29.0 | 41.9, 43.2, 42.8% | 4,484 and 4,405 |
| 8f0f9e07 | 50.4, 50.3, 52.5 | 29.3, 29.4, 30.7 | 41.8, 41.6, 41.5% | 4,466 and 4,473 |

The second recordings had a p99 of 218 and 402 ms. Version 4's 2% fewer batches flatter it by half a percentage point (estimated).
The third row ran that script unchanged, after the slow monitor was limited to nodes with spare processors. Its recordings had a p99 of 234 and 258 ms, and its replays a peak memory of 2.2 to 2.3 and 1.5 GB.
The margin is about as large as the slow monitor's gain, 2 points, which a saturated or one-core node does not get.

**What stands in the way of the limit.** Outside the curve library and the kernel's context switch, no function but the prefetch takes over 0.6 us. A partition runs once in 40 ms, so its code and data come from memory.
Build, commit and saves take 6.8 us with their kernel time, within their goal of 7; with the draft's decoding they take 7.9.

## Two measurements repeated

`test/measurements/joiner_download.sh 14000` at 1f2a27b4, one run: a joiner downloaded 23.2 MB after 2.0 million payments and 24.9 MB after 20.2 million, which is 7% more.

`test/measurements/isolation.sh CASE 5000 --cores-per-node 2` at 2e3dfeac, one run of 40 s each, with data in memory on a busy machine. Every payment of the others was credited.

| Case | Others' p99, ms | Their worst second | Peak memory, MiB |
|---|---|---|---|
| None | 88 | 127 | 211 |
| Stopped recipient | 86 | 98 | 221 |
| Stopped subscriber | 67 | 82 | 236 |
| Payrolls of 10,000 legs | 48 | 80 | 393 |
| A relay with 64 subscribers | 29 | 37 | 240 |
| A payroll through that relay | 143 | 264 | 388 |
