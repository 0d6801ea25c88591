# Batch size and admission under overload

## Problem

At twice the capacity, admitted payments took up to 26 s. Admission counted operations, but 8,192 of them are 0.2 s of work on one
host and 10 s on another. A backlog also made batches as large as their limits allowed. These took seconds and timed out,
and each leader change made every node forward its whole mempool.

Figures are **measured** with four validators of `GOMAXPROCS` 1, on a shared machine and disk. "Before" and "after" are alternating runs of
one commit, without and with these changes and [ordered retries](delivery-backlog.md). Only the last two tables isolate changes.

## Choices

[The rules](../docs/internals/backlogs.md) are in terms of time. We did not build these alternatives:

- **Smaller fixed limits.** No value fits both a starved host and three regions.
- **A fixed target duration.** Where the round trips alone exceed it, batches shrink to the minimum.
- **Refusal whenever the oldest item is late.** It refuses during a leader change. It also admits a burst whenever the queue is
  briefly young, and reacts one queueing delay late.

## Results

| `test/measurements/overload.sh 9000` | Before | After |
|---|---|---|
| Settled per second | 7,938, 7,992, 7,381 | 12,074, 12,978, 12,867 |
| Worst second's p99 | 19.4, 15.2, 14.6 s | 3.9, 2.8, 4.2 s |
| Recovery | 3, 6, 8 s | 2, 0, 1 s |
| Peak memory | 873, 864, 880 MiB | 751, 691, 742 MiB |

Three earlier runs of the same logic reported recoveries of 15, 8 and 9 s. In the two whose series we kept, refusals and
latency ended within 1 s, and one or two later seconds had a p99 of 515 to 560 ms.

| Three of four validators wiped after 15 s down; 8 partitions, 6,000/s for 45 s, retrying clients | Before | After |
|---|---|---|
| Time from ready until the outboxes are back to normal | 27.4, 26.0, 23.9 s, after the load had ended | 18.5, 18.3 s, under load; one sample was invalid |
| Largest outbox total | 72,000, 68,000, 72,000 | 19,000, 17,000, 18,000 |
| Payments not settled within 40 s | 198, 138, 0 | 0, 0, 0; the audits passed |

That misses the target of 10 s. About 110,000 payments wait at the clients, and the validators settle about 9,000 a second more than
arrive, so 12 s is the limit (estimated). For the same reason, clients that retry cannot recover in 5 s from 30 s at twice the capacity.

## Copies in every mempool

With all of the above, 32 nodes on two cores (8 validators, 200 ms batches, 1,500/s) still certified almost nothing for 30 s after six
validators were wiped. A client that waits moves from node to node, so the mempools held 275,000 entries for about 60,000 payments. Every node checked
all of its own and forwarded them to each new leader. A node now works only two batches ahead. One run each:

| Version | Settled within 40 s, of 90,000 |
|---|---|
| Before | 15,688 |
| Ordered retries, batch size and admission | 41,595 |
| Also two batches ahead | 86,860 |

## Credit queries at a hot partition

With 32 one-core nodes per validator, the top merchant's partition never recovered from a burst. We reproduced that with 128 local
nodes: its four shared one core and were stopped for 60 ms of every 95 ms. It received 90% of the payments, and the load began late, as a burst.
The nodes then spent their time tracing credits that were only queued, verifying the inbox that each failed leader passed on, and
taking every query again from clients that failed over. One run each:

| Change | 2,500/s, burst of 37,500 | 3,500/s, burst of 122,500 |
|---|---|---|
| None | Almost no credits for 45 s | |
| Only 1,024 deliveries per proposal instead of 128, our first guess | Unfinished after 55 s | |
| Only traces in proportion to those that find an answer | Recovered in about 6 s | |
| Both | Recovered in about 12 s | Almost no credits for 50 s |
| Also a bounded inbox handover, shared log reads and rarer scans of the waiters | | Drained after 54 s, 14 s after the load ended |
| Also a later failover of clients with many unanswered requests | | Recovered under load in 33 s |

## Wrong guesses

- The duration of a batch without a backlog first also learned from small full batches. In a model of a slow host it then raised
  the target, which raised the duration, until batches reached the round timeout.
- A leader that drained a backlog counted as slow and resigned. A large batch is now compared with the target duration.

## A target of its own

The target delay was three target durations of a batch, which followed from `round_timeout`, so a shorter timeout made a node refuse earlier. The controller
now has a floor of 600 ms, the previous default, and measures the time between batches while operations wait. The overload tests pass with unchanged limits.
