# Draining a delivery backlog

[Streams](delivery-streams.md) later replaced these retries. The index remains.

## Problem

On separate machines a backlog drained at 4,000 to 5,000 payments/s, and at 1,000/s on starved hosts. In a profile of
40 validators, one slow second tipped two partitions into a backlog that never cleared, and outbox scans took 18% of all CPU time.

Other figures are **measured** with four validators of `GOMAXPROCS` 1 on four cores, unless marked. The machine and its disk were
shared. `cairn localnet fault hold-delivery` built the backlog under `cairn load --rate 6000 --wait sent`.

With 100,000 chains, a hold of 15 s left 90,000 messages, and 80 s later there were 105,000. Without any load the validators were
sending 40,000 checkpoint proofs and 158 MB per second, for 1,100 credits.

| Cause | Effect |
|---|---|
| Every node decoded every overdue outbox entry each second, on its loop | The batch rate fell from 120/s to 41/s during the hold alone |
| A message was overdue after 1 s, also in the destination's inbox | Retries grew when the destination was slow |
| Retries left in the order of senders | The leader held thousands of deliveries that waited for earlier ones |
| Below `replay_from`, 15 to 30 s back, each sender needed its own proof, and a proposal took 128 | At most 3,200 senders a second at 25 batches/s (estimated), which matches the machines |

## Options

**The destination pulls source batches.** Not built. Certified state does not say which source heights a partition has consumed, so a
new leader must ask the source anyway. One stopped recipient would also hold the cursor back forever.

**The source indexes what is unacknowledged, and acks pace its retries.** Chosen. It
adds no message kind and no stored state. The index takes 0.8% to 1.1% of a node's CPU time under steady load.

## Results

Alternating runs of one commit, with and without this change and those in [overload.md](overload.md). 25,000 chains.

| Case | Before | After |
|---|---|---|
| 8 partitions, hold of 25 s, load for 15 s more | 199,000, 184,000 and 210,000 left after 35 s | 153,000 drained in 17.2, 18.6 and 17.8 s |
| 2 partitions, hold of 40 s, half to one merchant, no more load; one run | 99,000 of 240,000 left after 19 s: 7,400/s | 234,000 drained in 6.8 s: 34,000/s |

The same validators settle at most about 13,000 new payments/s, so a held payment now costs less than half of a new one.

## Wrong guesses

- We expected ordered retries to be enough. Alone, they drained the first case above in 38 s instead of never, but batches
  of 16,384 messages outlasted the round timeout, and each stall looked like a loss. With short batches, admission control and a window
  that follows the ack rate, it took 24 s (one run each).
- The first probe of a stopped recipient was its whole batch, so probes grew with the batch: 51 KB/s for 1,000 senders. A probe of an
  old, large batch is now a checkpoint proof.
- A pass first ended at the batches that were lost when it began. Those lost 100 ms later waited a second interval. We infer that this
  was part of an incident of 2.3 s on 40 machines, in which a forwarded delivery also stopped at a leader that had just resigned. A young pass now grows, and
  a delivery follows up to three leaders.

## The leader's selection

The leader read each message's channel before execution read it again. It now passes first deliveries that arrive in order
straight on, and reads channels only after execution has skipped one. The index tells which acks are applied. `Select` fell from 1.5% to
0.5% of a node's CPU time (one run each).

## What is left

Each validator that sends to a destination reads and decodes the whole of a lost batch. With one read per destination, that took 10% of
a node's CPU time during a drain with 8 partitions on 4 validators. A node's destinations now share recent reads; that gain was not measured alone.

## Retries that were lost during a drain

`TestEveryPaymentArrivesOnceUnderRandomFaults` runs 12 seeds. Of 2,400, ten missed its limit of 5 s, and the worst took 9.9 s. None lost or repeated a payment.
The traces showed two causes. Both left the backlog to the other members, at one delivery per second each.

- A retry expired only after a whole interval without an acknowledged one. The other members deliver one of the sender's lost retries in each
  interval, so the rest never expired, and filled its window.
- A pass started again only if one of its own retries was acknowledged, and only once. In a single channel, none can be after a gap.

All figures are **measured** in virtual time. The first two columns are the worst drain of 150 batches after a second outage of 0.1 to 0.9 s.
The others give the time and the retries for 150 batches to a slow destination, which needs at least 15 s, 45 s and 105 s.

| Rule | One channel | 150 channels | 10 deliveries/s | 3.3/s | 1.4/s |
|---|---|---|---|---|---|
| Before | 75.9 s | 24.4 s | 58 s; 444 | 46 s; 220 | 133 s; 678 |
| A retry expires after two intervals in any case | 11.4 s | 2.4 s | 17 s; 185 | 46 s; 393 | 129 s; 997 |
| The ack of a pass's first expired retry restarts the pass | 74.4 s | 24.4 s | 16 s; 175 | 79 s; 488 | 105 s; 309 |
| **Both** | 3.7 s | 2.4 s | 16 s; 175 | 46 s; 560 | 105 s; 786 |

The cost is up to 2.5 times as many retries to a destination that takes only a few deliveries per second. The change has not run on separate machines.

Our first attempt expired a retry once a later one was acknowledged. It fixed eight of the ten seeds, but not the directed test: a full window sends no later one.

Two of the 2,400 seeds still took 5.4 and 5.8 s. The next section replaced the second rule.

## Passes that continued after a gap

Over 12,000 seeds, six missed the limit. We had blamed only skipped recipients. Traces of two seeds and of the single channel showed four causes, and a test of uneven traffic a fifth.

| Cause | Change |
|---|---|
| The leader dropped a retry as a copy of a delivery in its inbox, and that delivery then expired before its predecessor was consumed | A copy renews the delivery |
| After a probe's ack, the recipient's other messages waited for the interval and for every other probe to expire | That ack starts a pass |
| A batch that the log no longer had used up the recipient's probe, so the pass sent it nothing | A retry that was not sent is no probe |
| After a lost retry, the pass sent the rest of the channel at eight deliveries per second, none of them consumable | The pass skips that channel, and so ends early |
| A retry left the window only with the ack of its first message, which could be for a stopped chain | The ack of its last message counts too |

All **measured** in virtual time; the runs are deterministic. Each drain is the worst over a grid of outage times.

| Case | Before | After |
|---|---|---|
| Random faults, 12,000 seeds: median, p99, worst | 1.24, 3.74, 5.80 s | 0.90, 2.98, 3.96 s |
| One channel of 150 batches, one outage | 7.4 s | 2.2 s |
| The same with a second outage of up to 3 s | 12.3 s | 3.8 s |
| The same while other payers keep paying the recipient | 8.7 s | 2.3 s |
| 150 channels, one or two outages | 1.9, 3.4 s | 1.9, 3.4 s |
| Retries to a destination that takes 1.4 deliveries/s: one channel, 150 channels | 830, 839 | 599, **913** |
| 20,000 payments in 500 batches, Zipf over 1,000 recipients: retries during an outage of 40 s | 330 | **348** |
| Their drain from the log, after 11 or 40 s | 1.1 to 1.5 s, up to 517 retries | 1.1 to 1.6 s, up to 509 |
| Their drain from checkpoints, with the largest recipient stopped | 1.3 to 3.3 s, up to 905 retries | 1.1 to 1.2 s, up to 778 |

The first four changes were measured only together. They raised the retries of the Zipf drain from 517 to 895: after the outage every recipient still counted as stopped, so the restarted pass
left gaps and a second one followed. The first restart now forgets that. A stopped merchant then slowed the drain from 1.1 to 2.4 s, which the fifth change undid.

Another 12,000 seeds, which the work had not used, took at most 3.98 s. What remains of the worst seeds is up to 2 s until a retry expires among acknowledged ones, and 1 s until the newest batches count as lost.

## The cost without retries

In a profile at 9,000 payments/s, the package took 3.2% of the validators' CPU time, and the index was 1.7%. It now makes one map operation for a new message, allocates
each batch's list once and remembers the last batch found. A selection is allocated once too. The count of queued messages was a sum over all lost batches, after every batch,
so its cost grew with an outage. It is now kept up to date.

| **Measured** on a busy machine, all changes together | Before | After |
|---|---|---|
| `BenchmarkBacklog`, ns per message, alternating | 386, 379, 303 | 305, 250, 310 |
| Its allocations per 1,000 messages | 78 KB in 13 | 25 KB in 2 |
| `HandleBatch`, share of CPU time; one profile each, with other commits between them | 1.7% | 1.1% |
| `Select`, share of allocated bytes; likewise | 1.1% | 0.3% |

Nodes with held delivery had once used 12% more CPU time than an earlier version, and we suspected the retries. But a holding node sends none, and the whole package takes about 2% of its
time (one profile). We did not find the cause.
