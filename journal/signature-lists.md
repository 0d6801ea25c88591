# Owner signatures ahead of the proposal

## Problem

A replay of one voter among 40 checked 58% of the owner signatures, in groups of about 200, although its share is 50% and its batches had 851 operations
(**taken from** a review of 0e0bb7a). Most of those checks followed the execution, on the batch's serial path.

Two causes, **measured** with counters in replays of 40 members, 250,000 chains and about 800 operations per batch:

| Observation | Cause |
|---|---|
| Groups of 210 to 236 | A voter's share was two jobs. [Predicted keys](signature-stage.md) covered only a quarter of it in these short runs, because a key is learned from an earlier transfer of the same chain. With many more chains than payments per minute, that never improves. |
| Shares of 52 to 54% | 8 to 19% of the batches were not split, and so had shares of 67%. In the one recording that was traced, all of those followed a round change, which suspends splitting for 3 s. The recorder was overloaded. |

So the share was the benchmark's, and the groups were the product's.

## Options

| Option | Bytes per payment and voter | Verdict |
|---|---|---|
| Entry nodes send each operation to its half | 50 more (estimated) | Not built. With 40 members that is 1,560 messages per interval, at 45 us at each end. |
| The leader sends operations ahead, and the proposal refers to them | None more | Not built. A voter that misses them cannot read the proposal, and each body format needs a second encoding. |
| Read the keys from the ledger when the proposal arrives | None more | Not built. The checks then overlap only the execution, and on one core nothing. It depends on the body's format. |
| The leader sends what it has verified, together with the previous lock | 64 more | Not built. Operations that arrive later, a third (estimated), would form a second group. |
| **The leader lists key, digest and signature when it has selected the batch** | 64 more, of 379; 128 without halves | Chosen. The list is complete, independent of the body's format, and only a hint. |

The lists replace the prediction. Without a list, as beside nodes of 0e0bb7a, a voter checks its whole share after the execution.
The leader [signs its lists](voting-path-review.md) since the measurements below.

## Results

**Replay of one voter** (**measured**, one stream for both sides, on a busy machine):

| | 0e0bb7a | With lists |
|---|---|---|
| Share of the voter's checks that follow the execution | 72% | 3% |
| Signatures per job | 228 | 435 |
| CPU time per payment, us, alternating | 42.2, 45.8, 45.7 | 43.3, 43.4, 43.3 |

The CPU time is within the noise. The larger group should save about 1 us (estimated). The guess of 8 us per payment instead of 14 was wrong: a group of 400 still costs 18 us per signature, or 9 per payment.

**Real validators**, pinned on one otherwise idle VM of 32 AMD EPYC cores, over loopback. All **measured**, alternately, 10 to 12 s each, with balances compared and no audit.
"Before" is 0e0bb7a with the [step timings](batch-steps.md). "After" also has the other changes to the voting path, and the engine interfaces. Steps are those of the median batch, in ms.

```sh
test/measurements/pinned.sh 13 2 capacity --chains 100000 --partitions 1 --state-bytes 1MB --memory-limit 2GiB --clients 4 \
  --rate 24000 --min-rate 24000 --max-rate 24000 --duration 10s --latency-limit 20s --skip-audit
```

| Layout and rate | | Signatures after the execution | Batch interval | Whole batch | Settlement p50 | p99 |
|---|---|---|---|---|---|---|
| 13 of 2 cores, 2 partitions, 14,000/s | Before | 2.0, 1.8, 1.8 | 1.6, 1.4, 1.9 | 15.3, 14.6, 14.0 | 58, 48, 45 | 133, 85, 77 |
| | After | 0.4, 0.5, 0.4 | 3.0, 2.9, 4.2 | 13.9, 14.4, 14.2 | 42, 45, 41 | 71, 84, 72 |
| 13 of 2 cores, 1 partition, 24,000/s | Before | 16.9\*, 7.3, 7.6 | 6.5\*, 1.1, 1.3 | 162\*, 41, 43 | 2,304\*, 134, 137 | 7,270\*, 219, 222 |
| | After | 0.2, 0.0, 0.2 | 0.9, 0.8, 0.9 | 32, 26, 28 | 108, 90, 96 | 174, 140, 149 |
| 28 of 1 core, 1 partition, 6,000/s | Before | 4.2, 4.4, 4.5 | 16, 18, 17 | 45, 48, 43 | 117, 114, 101 | 219, 190, 173 |
| | After, without lists | 5.1, 5.1, 4.8 | 13, 15, 16 | 43, 44, 44 | 108, 106, 106 | 182, 175, 174 |
| | After | 0.4, 0.2, 0.5 | 20, 17, 18 | 48, 46, 44 | 114, 111, 100 | 190, 189, 166 |
| The same, 12,000/s | Before | 13.7\*, 8.1, 7.8 | 1.8\*, 7.8, 5.3 | 89\*, 60, 64 | 413\*, 171, 193 | 1,568\*, 280, 322 |
| | After, without lists | 8.8, 9.0, 8.4 | 5.2, 6.1, 4.8 | 58, 55, 57 | 170, 154, 167 | 270, 245, 269 |
| | After | 0.3, 0.0, 0.0 | 18, 17, 18 | 69, 61, 66 | 179, 162, 173 | 301, 280, 299 |

\* The VM's CPUs waited 24 s for their host in this run.

- Where the serial path is the limit, as at 24,000/s, batches are a third shorter. Being more frequent, they cost more CPU time per payment: 37 us instead of 34.
- **With one core per node, lists cost about 4% of the p50 and 11% of the p99 at 12,000/s.** The serial path falls from 73 to 59 us per operation, but the
  [batch interval](../docs/internals/backlogs.md#batch-interval) takes that time. It follows the leader's spare CPU time, of which the lists use a little.

**Under overload**, payments settled per second by one partition. The VM's CPUs waited 4 to 210 s per run for their host, and longer in the runs after the change.

| Layout and offered rate | Before | After, without lists | After |
|---|---|---|---|
| 13 of 2 cores, 40,000/s | 22,152, 23,708, 19,609 | Not run | 29,468, 33,587, 32,009 |
| The same: duration per operation, us | 41, 40, 45 | | 31, 28, 29 |
| 28 of 1 core, 21,000/s | 12,997, 16,146, 12,289 | 16,370, 13,979, 12,936 | 12,761, 20,187, 15,699 |

The first row gains about 40%. Its execution step also falls, from 60 to 35 ms, because the predicted signatures no longer share the two cores with it (inferred). The last row's ranges overlap, so it shows no established gain.

## What failed

With 2 us per byte on every host, `TestOverloadKeepsMostOfTheCapacity` measured 450 to 680 payments/s with lists, against 630 to 930 without (**measured** in virtual time, where signatures are free).
So a leader now sends no list once the previous batch took over 0.4 ms per operation. A committee whose links are its limit, but that is faster than that, still pays for the bytes.

## What stands in the way of 25 us per operation and a fixed 15 ms

At 24,000/s a batch of 680 operations takes 28 ms. The build has 10 us per operation, the transfer 2, the execution 12 and the apply 3, and the other 9 ms are fixed on loopback.

| Option | Why not now |
|---|---|
| Build the next batch while this one is voted on | It would hide the build, the apply and the certificate's write, or 40% of that batch. The executor would have to build on a state that is not committed, and undo it after a round change. Version 4's build and apply should take about 6 us together (estimated), so measure that first. |
| [Proposals of inputs only](input-only-proposals.md) | The transfer is 5% of a batch on loopback, and it needs an encoding for each body format. Separate machines may show more. |
| Apply a batch before its certificate is durable | That write takes 1.7 to 6 ms. Reads must not see the batch earlier (P5), so it is the same problem as building ahead. |
