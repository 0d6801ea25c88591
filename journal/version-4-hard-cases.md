# The hard cases on 40 machines

## The question

One sender of 10,000/s, one recipient of 30,000/s, a burst, starved members, holds and readers have run only on one machine, which hides the tail and the cost of the network.
Which of them is worst on separate machines, and what do a leader, a voter and a joiner compute there? A quorum of 27 sets the tail, so the smallest cluster that answers this is the large layout.

## The answer

Measured at the code of ce14df6d on 40 VMs of 4 cores and one of 8, in 11 minutes (30 core-hours), on one network. Each is one run without an audit, with its balances and credits checked. The mean node lost 5 to 7% of its time to other guests, and the worst 52%.

| Case | Settlement p50 / p99, ms | Worst window's p99 | Worst second's p99 |
|---|---|---|---|
| One chain sends 10,000/s of 30,000/s | 107 / 219 | 238 | |
| One chain receives 30,000/s of 40,000/s | 118 / 226 | 238 | |
| 90,000/s for 2 s | 113 / 365 | 389 | 441 |
| Four busy loops on each of ten hosts, for 20 s | 118 / 370 | 573 | 751 and 639 in the first two, then 372 |
| A third as holds and a tenth keyed, with a wipe | 129 / 547 | 707 | 857, before the wipe |
| 80,000/s for 40 s | 210 / 1,043 | 1,485 | 1,907 |

**The guess that the uneven loads would be the hard ones was wrong.** The worst case is an even load with one slow leader: at 80,000/s one member kept its term for over 4 s with builds of 72 ms, where the median took 6.

| | One joiner | Thirty | Restart |
|---|---|---|---|
| **Took** | **10.1, 13.2** | **17.0** | **4.1, 4.3** |
| Limit: the download at a joiner's best second | 7.9 | 6.6 | |
| Plain copy | 11.5, 10.8 | not run | |
| State stored or opened | 9.4, 12.3 | 11.1 / 13.4 / 15.4 | 2.8, 2.4 |
| Ready | as above | 12.4 / 14.3 / 17.0 | as above |
| Joiners: computing; network and other processes; other guests; waiting | 38%; 22%; 20%; 17% | 42%; 30%; 12%; 14% | 54%; 2%; 34%; 7% |

Three figures are half, 90% and all of the joiners. The last three of thirty were slower machines, and the backlog had drained after 19.0 s.

At 30,000/s a batch takes 24 ms against a limit of 10, and a payment 104 ms against 29. So a payment lasts over four batches: it misses one whole batch on its way to the leader (14 ms), and its result takes 13 ms after the credit's certificate.
The owner signatures add only 1.2 ms to a batch's path.

## The second question

Drafts shorten a batch's serial path and cost each voter more, and the one-pass restore was tuned on 8 machines. Which variants win with 40? Does the upgrade now pause for under 15 s, and do the three failures pass at Corvane's size with a power loss?
Forty machines of one core run beside them, as one partition's share of the national layout, so that the run of 480 does not fail on its set-up.

The answers, at 64ad2619 in 21 minutes (64 core-hours) and at af50c87f in 11 (31), are in [drafts](drafts.md), [the standby](standby.md), [the drain](drain.md), [the promises](promises-of-version-4.md) and [the national scale](national-scale.md).

## The third question

Do three audited runs of each kind of rejoin meet the gates, alternating with 0e0bb7a? Hosts move a result by a third, so each alternation gets its own set of 40 machines.

## The third answer

Measured at 46b0b3bd on three sets of 40 VMs and one client each, in 20 minutes (171 core-hours). Each set ran version 4, then 0e0bb7a, then version 4 with the past of a year. Every run passed its audit, and no payment failed.
The figures of one cell are those of the three sets, in the same order. [Performance](../docs/performance.md) has the results beside those of 0e0bb7a.

| | One joiner | Thirteen | Thirty |
|---|---|---|---|
| **Took, s** | **9.5, 9.9, 10.3** | **12.7, 15.2, 16.8** | **15.1, 17.7, 17.6** |
| Limit: the download at a joiner's best second | 6.6, 6.6, 7.7 | 6.4, 5.3, 6.5 | 6.4, 5.4, 6.1 |
| Plain copy | 8.3, 7.1, 8.5 | | |
| Peers answered, all | 0.7, 0.7, 0.7 | 0.7, 0.8, 0.9 | 0.7, 0.8, 0.9 |
| State stored: half / 90% / all | 8.6, 9.3, 9.9 | 9.8 / 10.6 / 11.9; 10.2 / 13.0 / 14.1; 11.6 / 13.0 / 16.0 | 10.2 / 11.9 / 14.2; 10.0 / 14.1 / 16.6; 10.9 / 15.0 / 17.0 |
| Ready: half / 90% / all | as above | 10.3 / 10.8 / 12.7; 10.6 / 13.7 / 15.2; 12.0 / 13.6 / 16.8 | 10.4 / 12.8 / 15.1; 10.6 / 15.2 / 17.7; 11.4 / 16.3 / 17.6 |
| Joiners while downloading, %: computing | 34, 34, 26 | 40, 38, 37 | 38, 39, 36 |
| Network and other processes | 33, 32, 32 | 35, 32, 33 | 36, 33, 33 |
| Disk | 2 | 2 | 2 |
| Other guests | 6, 1, 3 | 5, 11, 7 | 6, 9, 10 |
| Waiting | 24, 31, 37 | 18, 17, 21 | 18, 16, 19 |
| Received, MB/s | 343, 314, 295 | 279, 259, 235 | 254, 249, 232 |

Of the twelve joiners that were last, ten were slower machines, one had more work, and one waited for its sources. At 30,000/s a batch takes 22 ms against a limit of 9.

**What stands in the way**

- **One joiner missed the plain copy plus 2 s in one set of three, by 0.9 s, and 8 s in all.** It receives at 79 to 88% of its best second, 0.7 s pass before its peers have answered, and 0.4 to 0.9 s follow the last byte.
  Its host now waits for a quarter to a third of the time, so the next gain is in the requests and the sources' pacing, and not in its CPU time. On 8 machines with unpaced sources it took 6.2 s.
- **The plain copy is a noisy limit.** The six copies beside version 4 took 5.4 to 13.6 s.
- **The year's runs are not a clean comparison.** They started after their past had ended, so some outcomes had expired, and they downloaded 2.2 GB instead of 2.6. They took 8.2, 8.4 and 12.7 s, against copies of 13.6, 5.4 and 10.2 s.
- **70,000/s held for 120 s in two sets.** Those runs had a limit of 2 s, so that none would stop early, and are judged here by 500 ms. In the set with a window of 662 ms, the load generator lost 157 CPU-seconds to other guests, against 14 and 18 in the others.
  A batch took 29 ms, and hosts waited for 31% of their time. Higher rates were not tried on these sets. On slower hosts, 64ad2619 had a p99 of 1.0 s at 80,000/s and 3.3 s at 100,000/s.

## The fourth question

Vouchers, hints, the choice of leaders by load and the earlier pivot were each measured alone. Do they together meet the goals of the rejoin and of capacity in three audited runs,
and do the hard cases and the three failures pass on that code? The layout is that of the third question, with two load workers for each set.

## The fourth answer

Measured at f0ff56b6 on three sets of 40 VMs, each with a client and two load workers. Each set ran the rejoins, then those of 0e0bb7a, and then the rest on a network with the past of a year. Every run passed its audit, and no payment failed.
[Performance](../docs/performance.md#forty-machines) has all results, and [the entry on the link](filling-the-link.md#the-audited-runs) the phases of the rejoins and their last joiners. Later commits, among them a change to a leader's first three batches, are not measured.

| The three sets, in order | 30,000/s, with one joiner | 70,000/s | 100,000/s, first two sets |
|---|---|---|---|
| **Settlement p50, ms** | **78, 83, 85** | **125, 124, 270** | **193, 166** |
| Its p99 | 169, 154, 164 | 251, 278, 4,019 | 771, 410 |
| The worst window's p99 | 226, 163, 194 | 320, 554, 4,787 | 1,702, 595 |
| Median batch, ms | 22, 22, 22 | 32, 32, 29 | 47, 42 |
| Its limit: two round trips and three log writes | 10, 10, 10 | 11, 11, 10 | 12, 12 |
| Slowest 1% of batches | 57, 44, 52 | 85, 96, 99 | 188, 134 |
| Nodes, %: computing | 40, 41, 41 | 50, 50, 50 | 57, 57 |
| Network and other processes | 12, 12, 13 | 12, 11, 12 | 11, 11 |
| Disk | 3 | 2 | 1 |
| Other guests | 3, 4, 4 | 5, 6, 6 | 7, 6 |
| Waiting | 42, 39, 39 | 31, 30, 30 | 24, 25 |
| The busiest host lost to other guests, % | | 32, 33, 12 | 51, 24 |
| The load workers' latest submission, ms | 29, 36, 48 | 34, 27, 4,680 | 183, 106 |

**What stands in the way**

- **100,000/s was not valid in any set**, although it costs 23 us per payment and every payment of the first two was credited. Their mean host waited for a quarter of its time, and the busiest for 6 and 8%.
  In the first set, half of the slowest payments' wait for a batch was for one member. These runs had a limit of 1 s, so that none would stop early, and are judged here by 500 ms. So is 70,000/s, which held in one set.
- **The third set's load workers stalled**, for up to 14.5 s at 100,000/s, which stopped that run. Its batches were as short as the others', and it missed every target that the workers drove. That does not show that its validators would have met them.
- **A burst missed its target in the second set too**, with punctual workers. I have not examined why.
- **One joiner meets 8 s, and is 6 to 28% slower than the plain copy.** These sets' links were faster than those of the third answer: 0e0bb7a also took 1.6 to 2.1 s less.
- **The year's rejoin was within 10% in two sets.** In the second it took 51% longer, and its plain copy 49%, with the same bytes. So that host had slowed down in between (inferred).
- **90% of 13 and of 30 joiners were ready in time in one set each.** The last ones were mostly slower hosts.

At d2f1eeec, the stalled outbox, the full disk and a power loss of all 40 machines passed once each, with their audits. After the power loss, every node was ready 4.6 s after the last start.
