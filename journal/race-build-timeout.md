# The timeout of seed 8803 with race-built nodes

`taskset -c 27-31 go test -race ./test/promises -promises.seed 8803` runs 8 validator nodes, an archive and the clients on 5 cores.
It has [timed out before](promise-check.md), and **it still does**. No product code was changed.
All figures are measured at 7aca628 on a shared machine, unless marked. The test's limits, timing, workload and seed were the same in each run.

## Runs

| Run | Build | Cores | Time | CPU time | Result |
|---|---|---|---|---|---|
| 1 | race | 5 | 277 s | | **Failed**: 2 minutes after "kill all", the archive was 14 batches behind. The machine's load average reached 91, and the run ended before it was profiled. |
| 2, for profiles | race | 5 | 321 s | 1,578 s, or 4.92 cores | **Failed** two faults later, with the archive 15 batches behind |
| 3, control | plain | 5 | 60 s | 146 s, or 2.42 cores | Passed |
| 4, control | race | 15 | 156 s | 984 s, or 6.31 cores | No timeout, and a clean audit. **Failed** one assertion; see the section on the repeat. |

No node log of runs 1 and 2 has a race report. They also failed 119 and 16 comparisons of an ID's results. Each compared `sent`
with `credited` or `refunded` at the same block height, so one answer was incomplete and none was contradictory.

## The cause is a lack of CPU time in the race build

- In six samples of run 2, the cores were 1.6%, 1.1% and then at most 0.3% idle. In the one sample that covered all ten
  processes, they used 99% of the cores. Each validator node got 0.41 to 0.51 cores, the archive 0.62 and the clients 0.58.
- Given more cores, the race build uses 6.3 on average, and no wait times out. The plain build uses 2.4.
- 51% of 147 s of node profiles is in the race runtime, counting `runtime._ExternalCode` as such. Another 14% of the validators' time is
  `debug.Stack`, which Pebble calls for each table read in a race build.
- The load is open, so it does not fall when a recovery needs CPU time. The archive replays all four partitions on little more than
  one process's share of the cores, and it is the node that misses the timeout.

The client history of run 2, by 30 s periods. Submissions that had no result when the test ended are missing.

| Start, s | Submitted per second | Credited per second | Median time to a credit, s |
|---|---|---|---|
| 0 | 313 | 286 | 1.5 |
| 30 | 375 | 341 | 1.5 |
| 60, after "kill all" | 338 | 158 | 3.0 |
| 90, 120, 150, with delivery held from about 97 s to 166 s | 241, 455, 271 | 76, 0, 1 | 75, 95, 87 |
| 180, 210, 240 | 55, 70, 124 | 64, 131, 92 | 23, 20, 11 |

The first minute's load already saturates the cores, which leaves nothing for a backlog.

One cost of the product adds to this. The archive spent 16.5% of its samples in API calls, mostly searching blocks, and 9.8% in its event loops.
Those shares exclude the race runtime, which has no call stacks. Replay has since been given [priority over searches](bugs/searches-starve-an-archives-replay.md).

## A repeat ended as `sent` with `outcome_unknown`

In run 4, both first submissions of one ID returned `credited`. Its repeat, 12.5 s later, returned `sent` with `outcome_unknown`
and the same block, during the recovery from a kill. The ID was then 16.2 s old, past the outcome retention of 15 s.
This was 1 of 28,062 results. Run 1 had 2 such mismatches.

`stopSubmissions` accepts that answer, but `payRepeatedly` treats `sent` as final and fails. Either the client should retry until it
can prove the credit, or that comparison is wrong. The source of the answer was not established. By reading, the candidates are
`api/credit_lookup.go`, when no reachable node has a proof, and `api/trace.go`, for a credit around the time of a refund.
The test was not changed, and the run was not repeated.

**The cause, found later.** At 7aca628, a credit lookup that failed only because a node was down was reported as `outcome_unknown`. The client then asks f+1 validators, but a validator of two
nodes repeated the same lookup. acde4f4 and 7752e30 had since fixed both. With those two changes disabled, `TestPrunedCreditIsNotUnknownWhileTheArchiveIsDown` gets this answer for a repeat
while the archive is killed. The run's own logs were not available, so the match rests on the symptom, the layout and the fault.

That test also failed at 240f8b6, in another way: the repeat waited for the archive until its deadline of 120 s. By reading, each refusal also made the client change nodes. After four retries,
the client now asks f+1 validators, which trace the credit in their state. If they cannot, it goes on waiting, so a temporary failure never becomes `outcome_unknown`. The test takes 5 s.

## The unknown results of seed 20228

They have another cause. We ran [that seed](promise-check-rewrite.md#seed-20228-overload-then-a-stall-in-the-credit-lookup) twice with counters in the client, race-built, on seven cores of a machine whose load average reached 125.

| Client | Queue for the 64 lookup slots | Results |
|---|---|---|
| 240f8b6, stopped after 3.5 minutes | 3,863 results 11 s after the first "kill all", and 16,290 at the peak. Of 3,588 lookups with an answer, 3,083 were for operations that had not executed. | 4,547 expiries confirmed; 9,884 `unknown` without verification, of 41,993 |
| fcb1ebe, to the end at 578 s | At most 56 through that fault and the next five. It grew once block proofs timed out, to 13,941. | 86,086 expiries confirmed; 4,545 such results and 4,802 still `sent`, of 191,009 |

An outage longer than the time to live expires a whole backlog. The client looked up each expiry in history, discarded the answer, and then confirmed it alone. At 10 to 70 lookups/s, every
other result that needed a lookup waited behind them. Expiries are now confirmed first, in groups: 1,000 cause no lookup call instead of 2,006 (`TestExpiredBacklogIsConfirmedWithFewCalls`).

**The seed still fails**, with a clean audit. The race build cannot carry its load: 45% of the operations expired. In that state, batch downloads time out, each result
falls back to a proof of its own (2,364 in 10 s, beside 17 downloads), and those that time out join the lookup queue. That fallback was not changed. All 567 failed comparisons
had `sent` after a deadline, and none had `sent` with `outcome_unknown`.
