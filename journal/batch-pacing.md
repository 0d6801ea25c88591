# When a leader proposes

## Problem

A fixed interval of 40 ms was most of a payment's 50 ms on an idle network. On one-core hosts it was too short, and operators
had to set it. A batch costs every voter about 5 ms with 40 members and 2 ms with four (taken from [compute slots](compute-slots.md) and earlier profiles).

## Options

| Option | Verdict |
|---|---|
| No interval | Not built. Batches shrink until the fixed cost has taken all idle CPU time, which a rejoin and the tail need. |
| A multiple of the batch's duration | Not built. A round trip between regions is long and costs no CPU time. |
| A controller that holds a target utilization | Not built. It raises every moderate load to that target. |
| A token bucket alone, at 40 ms | Not built. At 20 payments/s each of two partitions needs over 20 batches/s, so the bucket is often empty (estimated). |
| **A bucket of four, with an interval inversely proportional to the spare cores** | Chosen |

Latency grows with the interval I, and with 1 / (1 - utilization), where the fixed cost adds F / I to the utilization. That product is
lowest where F / I is about the idle share (estimated from that model). The spare cores are measured.
F is a constant plus a term per member: measuring it would need a regression that separates batches from payments in one process's CPU time.

The process's own CPU time misses its neighbours, so the meter also reads the host's. On a shared host a node counts on its present share
of the busy time. Without a floor of one core, a longer interval would lower that share and so lengthen the interval again.

## Measurements

Four validators on one shared 32-core machine with a load average of 13 to 50, in alternating runs of 10 to 15 s, not audited:
`cairn bench capacity --rate R --max-rate R --state-bytes 1MB`. The loaded rows have `--cores-per-node 2`. All **measured**.

| Payments/s | Version | p50, ms | p99, ms | CPU time per payment, us |
|---|---|---|---|---|
| 20 | 69652c8 | 56, 52, 59 | 104, 106, 110 | 8,288, 9,538, 9,213 |
| | a74abf5 | 9.5, 10.2, 11.2 | 17, 15, 25 | 8,325, 8,750, 9,163 |
| 3,000 | 69652c8 | 78, 78, 81 | 133, 133, 137 | 141, 160, 155 |
| | a74abf5 | 26, 31, 46 | 42, 73, 94 | 249, 245, 233 |
| 12,000 | 69652c8 | 89, 88, 106 | 146, 146, 208 | 73, 67, 72 |
| | a74abf5 | 39, 63, 40 | 65, 111, 72 | 89, 79, 98 |
| 28,000, four partitions, near saturation | 6982d29 with `--batch-interval 40ms` | 111, 118, 272 | 451, 360, 614 | 63, 61, 58 |
| | 6982d29 | 109, 109, 172 | 416, 204, 512 | 64, 64, 60 |

So idle CPU time buys latency: below saturation a payment costs up to 75% more. Compare CPU time per payment at capacity, or with a fixed interval.
The first row's CPU time did not rise, probably because acks no longer get batches of their own. The bucket and that rule were not timed separately.

## The first formula was too slow on 40 machines

The rows above used 1.5 x F x (partitions + 4) / spare cores. On 40 VMs of 4 cores at 30,000 payments/s, 526677d then certified 12 batches/s per partition,
with p50 / p99 of 245 / 1,293 ms against 178 / 710 before (**measured**, one run each; the builds differ in much else). From the hosts' samples, the formula gave
50 ms on the median host, and 90 to 115 ms on the six busiest, which is the number of leaders.

**Wrong guess.** We took a leader's host for a typical one. Its additional load was counted twice, as four batches and as lost idle time, and most of that
load is per payment, which a longer interval does not lower. The formula now has neither the factor nor the sum, and gives those hosts 20 and about 42 ms (computed).

Only the leader's load sets the interval. A voter with half the speed can be saturated while the leader is not; it then skips signature checks
once a lock arrives.

## Side effects

Rules that counted batches assumed 40 ms each. A ready replica may now be three batches or 120 ms behind, whichever is more, and a leader's
slowness is still judged against 40 ms.
