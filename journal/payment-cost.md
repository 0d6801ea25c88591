# What a payment costs a voter, and what is left to remove

## Problem

`cairn bench voter` at 30,000 payments/s should need 40% less CPU time than 0e0bb7a. It needed [29 to 31% less](voter-gate.md).
All figures are measured, in microseconds per payment, unless marked.

## Method

The local machine had 32 cores and a load average of 30 to 110, so single runs differ by 10%. Two things made changes of 1% visible:

- Builds replay one stream at the same time, each in its own network namespace, on a real disk.
- `perf` samples user and kernel time, and each sample counts once, by its stack. The columns below are scaled so that the curve
  arithmetic, which is the same work in all of them, takes 13.5 us. They are one run each, with 200 MB of records.

The comparison is fair in what it offers: both builds get 900,000 payments in batches of 200 to 210, check half of the owner signatures, and verify 27 votes twice per batch.
I expected 15 minutes of past load to make 0e0bb7a much slower. It took 51.5 us with it and 50.3 to 51.7 without, so the default does not flatter it.

## Where the time goes

| Cause | 0e0bb7a | Before | With prefetches | With drafts too | Now |
|---|---|---|---|---|---|
| Curve arithmetic of owner signatures | 8.3 | 8.1 | 8.1 | 8.0 | 8.2 |
| Curve arithmetic of locks, certificates and own votes | 5.2 | 5.4 | 5.4 | 5.5 | 5.3 |
| Other work on owner signatures, mostly the key cache | 2.6 | 1.7 | 0.9 | 1.3 | 1.1 |
| Decoding, execution, commit, consensus and the event loop | 21.3 | 10.5 | 8.7 | 11.7 | 10.0 |
| Saves | 2.9 | 0.6 | 0.5 | 0.5 | 0.5 |
| Garbage collection | 1.6 | 0.5 | 0.4 | 0.6 | 0.3 |
| Three log writes per batch, nearly all in the kernel | 3.0 | 2.7 | 2.7 | 2.9 | 2.5 |
| Progress file | 0.6 | 0.5 | 0.5 | 0.6 | 0.5 |
| Transport | 1.6 | 1.6 | 1.7 | 1.5 | 1.1 |
| Index of credits | 0.5 | 0.6 | 0.4 | 0.4 | 0.4 |
| Waking threads, and the Go scheduler | 3.1 | 3.1 | 3.1 | 3.1 | 2.2 |
| Go's `sysmon` thread | 0.7 | 1.2 | 2.2 | 1.3 | 1.2 |
| **Sum** | **51.4** | **36.6** | **34.4** | **37.3** | **33.2** |

Execution, commit and saves alone take 6.1 us, which meets their goal of 7. The two builds share about 23 us that no ledger format changes: signatures, log writes, transport and the runtime.
Outside the curve library and the kernel, no function has more than 0.3 us. The code is slow because it is cold: a partition runs once in 40 ms, on whichever core is free.

Profiles of 40 machines have the same shape. Signatures take 42% at 30,000/s and 48% at 80,000/s. In a network of four validators at 60,000/s, owner signatures take 38%,
the build 11%, the API with its HTTP/2 connections 9%, admission and forwarding 5%, and the mempool's answers 2%. No part of the submit path or of a leader's work stood out, so I changed only its index of credits.

## Changes

| Change | Gain by itself |
|---|---|
| [8 bytes of the parent's hash](history-bytes.md) | None measurable in CPU time; a sixth of the batch's bytes |
| `cpucache.Map`, whose lookups can be prefetched, for owner keys, credits, details and the checkpoint queue. A payment no longer reads the details of a chain with only records. | 2.2 to 2.8 |
| A helper that finishes offloaded work runs the loop's tasks itself | Within the noise |
| The helper also runs the work that its last task has offloaded. A review found that a gate's held tasks then delayed a vote's write, so the gate starts that work between them. | 0.4 |
| A radix sort of a build's candidates, one more prefetch, and hashing a draft's digests together | 0.5 |
| Groups of 65 to 94 owner signatures are padded, so that the library uses Pippenger's method | 0.9 of 43.5 in batches of 140; within the noise in batches of 200 |
| Voters rebuild each batch from its draft. That change is for latency. | -2.9 |

## Not taken

| Option | Gain | Why not |
|---|---|---|
| Profile-guided optimization | None: 35.0 against 34.8 | It also adds 5 CPU-minutes to a build. |
| Straus's method in chunks for 100 to 400 signatures | 30 to 80% slower | I had counted additions, and not its mispredicted branches. |
| `GODEBUG=schedtrace=2000000000` | 1.3 to 1.5 | It has the side effect that `sysmon` never sleeps, and so backs off to 10 ms. Without it, each system call after an idle moment restarts ticks of 70 us. It needs a re-exec, and a processor that blocks in a system call may be handed over 20 ms late. On 40 machines at 70,000/s it saved nothing (31 us with and without, one run), and a late load generator hid any effect on the p99. |
| No fsync for a voter's certificate | 1.5 (estimated) | A read could go backward after a power loss, and the progress record could be ahead of the log. |
| Sparse 128-bit coefficients in the batch equation | 0.5 (estimated) | New cryptographic code, tied to the library's window size |
| Coefficients of 64 bits | 2 (estimated) | A weaker check |
| One equation for the groups of several partitions | Up to 2 (estimated) | They would wait for each other. |

## Result

**The target of 40% is missed, and on an idle machine the figure is still 29%.** The drafts have used most of what these changes saved.
The target needs 5.7 us less there, and the options above that keep every check give about 4 (estimated).

| Machine | 0e0bb7a | Version 4 | Less |
|---|---|---|---|
| Idle, 32 cores, `test/measurements/voter.sh` (5d2c986e) | 52.4, 48.2, 51.7 | 37.1, 34.8, 36.7 | 29% |
| Idle, 32 cores, seven replays at once (bbada5d8, before the padding) | 56.9, 56.3, 55.7 | 39.0, 39.6, 39.5 | 30% |
| Busy, one pair at once | 51.3 | 32.7 | 36% |
| The same, before these changes and the drafts | 50.3 | 36.4 | 28% |

I have no profile from the idle machine. On the busy one, the scheduler and `sysmon` took more as its load fell, which may explain the difference.

## Other payers beside a disturbance

`test/measurements/isolation.sh CASE 5000 --cores-per-node 2`, one run of 40 s each, with data in memory and at a load average of 50 to 87. Every payment of the others was credited.

| Case | Others' p99, ms | Their worst second | Peak memory, MiB | The disturbance |
|---|---|---|---|---|
| None | 88 | 135 | 223 | |
| Stopped recipient | 63 | 93 | 239 | Refused after 10,030 payments |
| Stopped subscriber | 52 | 88 | 238 | Its relay refuses after 10,041 payments |
| Payrolls of 10,000 legs, every second one through the others' relay | 97 | 148 | 338 | 0.3 to 0.6 s each |
| 500 payments/s through a relay with 64 subscribers | 227 | 451 | 285 | p99 282 ms |
| A payroll through that relay: 640,000 events | 221 | 358 | 361 | 4.3 s |

Nothing needed a fix. The payers of a relay whose subscriber is stopped are refused, by design, until its owner removes the subscriber.
