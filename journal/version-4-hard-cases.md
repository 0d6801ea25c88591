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

## The third question

Do three audited runs of each kind of rejoin meet the gates, alternating with 0e0bb7a? Hosts move a result by a third, so each alternation gets its own set of 40 machines.
