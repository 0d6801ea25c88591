# Detecting a failed leader without deposing a slow one

## Problem

A paused leader must cost under 1 s and a killed one under 300 ms. But an idle partition certifies only one batch a
second, and 40 validators on a few cores can take seconds for one protocol step.

All figures are **measured in simulated time** with the test cluster of `internal/consensus`. Unless stated, a
message, a write and a validation each take 0 to 4 ms, and the batch interval is 50 ms.

## Options

**Timeout on the proposal alone.** It must exceed the 1 s idle interval, so it misses the target. Not built.

**A shorter timeout while the node has pending operations.** Clients may reach fewer than f+1 validators, which
cannot end a round. Not built.

**Heartbeats with a fixed timeout of 500 ms**, against **heartbeats with an adaptive timeout** (three times the
slowest recent step, 0.5 to 16 s). Seven members, five minutes:

| Delay per message, write and validation | Fixed: batches / timeouts | Adaptive: batches / timeouts |
|---|---|---|
| 0 to 300 ms | 70 / 1,665 | 206 / 7 |
| 0 to 1,500 ms | 0 / 846 | 40 / 14 |

## Choice

Heartbeats every 150 ms with the adaptive timeout. They cost about 260 small messages a second per idle partition
of 40 members (estimated), and none while batches are less than 150 ms apart.

| Fault | Longest gap between batches |
|---|---|
| Leader killed or wiped, 4 or 40 members (one seed each) | 69 to 74 ms |
| Leader paused or cut off, 40 members (one seed each) | 505 ms |
| The same, 4 members, where the timeout certificate also waits for the margin | 629 ms |
| Leader cut off while idle, 4 members (worst of 30 seeds) | 643 ms |
| Leader and 12 others of 40 killed / wiped (worst of 20 runs) | 79 / 155 ms |
| Leader and the next 12 indexes cut off (worst of 10) | 755 ms |
| Leader and 12 random others cut off (worst of 10) | 888 ms |

## Successive leaders that are cut off

The last row was first 1,383 ms, and we assumed that each cut-off successor cost 125 ms. It cost 315 ms. The first
expiry had raised the timeout to 750 ms, so each round waited 187 ms for its leader. Its timeout certificate then
waited 120 ms for a margin that 27 members cannot reach, because members counted as voting for two heights and the
height was not advancing.

Every running member sends a timeout at the first round change, so one wait shows who is missing. There is now one
deadline per height. After it, a silent member is neither awaited as a leader nor counted towards the margin.

| Of the 12 others, leaders of the next rounds | Wait per round | One deadline per height |
|---|---|---|
| 0 | 753 ms | 753 ms |
| 1 | 1,067 ms | 830 ms |
| 3 | 1,697 ms | 840 ms |
| 6 | 2,642 ms | 864 ms |
| 12 | 4,528 ms | 906 ms |
| Random, worst of 10 new draws | 2,641 ms | 888 ms |

## Wrong guess

The retransmit interval first grew in proportion to the timeout, to spare an overloaded network. Every round then
had about two attempts however long it was, and with 50% loss seven members did not certify ten batches in ten
minutes. The interval now grows at a sixteenth of the timeout's rate and that test passes. Proposals are resent
only on request, so the extra attempts are small messages.

## Censorship

Timing out on suspicion does not work. A censoring leader keeps advancing the height, which voids each timeout, and
a node that times out at every height stops voting and costs the margin. Suspicion is instead an announcement that
lasts for the term and has no effect until f+1 members make it.

## Where a failover's time goes

**Measured** on real processes: 10 validators on seven cores, 2 partitions, 2,000 payments/s, six faults of each kind.

| Leader | Gap between batches | Slowest payment |
|---|---|---|
| No fault | | 149 to 219 ms |
| Killed | 50 to 69 ms | 176 to 229 ms |
| Paused | 518 to 552 ms | 672 to 758 ms |

After a pause, 500 ms are the timeout. The new leader's first batch is usually empty, because it proposes before the forwarded
operations arrive, which costs about 50 ms. The rest is the payment's own two or three batches. We left the timeout as it is:
a batch on 40 machines took 350 to 430 ms at p99 (from [another entry](latency-at-40-machines.md)), so a shorter one risks replacing working leaders.

The timeout used to halve once per four timeouts, so it needed 42 s to return from 16 s (calculated), and the next outage started from a high
value. Eight batches and 2 s now set it from their slowest step.

## Intervals from measurements

On shared one-core hosts, operators had to raise the round timeout and the retransmit interval. The timeout already follows the steps. The interval did not: with steps above
220 ms, every voter repeated its vote to a leader that was only slow. It is now twice the typical slowest step of a batch, from 220 to 450 ms.
The limit is fixed because under loss a step includes the interval. Sixteen members, 250 ms batches, three runs of 120 s (**measured in simulated time**):

| Delay per message, write and validation | Messages per batch, before / after | Round changes, before / after |
|---|---|---|
| 0 to 4 ms | 90 / 90 | 0 / 0 |
| 0 to 120 ms | 148 / 90 | 0 / 0 |
| 0 to 20 ms, and the leader pauses for 0 to 800 ms every 4 s | 102 / 104 | 30 / 35 |
| 0 to 80 ms, with those pauses | 114 / 102 | 17 / 12 |

A longer memory of slow steps might avoid the remaining round changes, but each costs less than the pause, and a paused leader would be replaced later. Not built.

The margin wait now adds the difference between the round trips to the margin and to a quorum. Without that, a leader of seven missed the margin
when two members were 110 ms away.

Slowest payment (**measured**: 10 validators on a shared machine, 2 partitions, 2,000 payments/s, five clients):
232, 190, 242 and 258 ms with a leader killed, and 608, 762, 710 and 794 ms with one paused. Those runs had the shorter wait for silent members, but not yet the two intervals above.

## What one leader can do to the timeout

A leader that sent each lock just before the timeout raised every member's timeout to 16 s (**measured in simulated time**). The next failure would then take that long to detect.

| Option | Verdict |
|---|---|
| A lower maximum | An overloaded network needs the range. Not built. |
| Limit only the growth from slow steps | A leader whose rounds expire after their lock is named again by the locked batch, and gains half each time. Not built. |
| Renew a limit at every leader change | That leader causes two changes per height. Not built. |
| A factor of 3 for steps and expiries together, renewed when another leader's round calls for more | Chosen. Both behaviours end at 1.5 s (`TestOneSlowLeaderAtMostTriplesTheRoundTimeout`). |

If a whole network slows down more than that within one term, it pays one more round change (estimated). Two members that collude and lead in turn can still reach 16 s.
