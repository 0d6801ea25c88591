# Delivery as subscribed streams

## Problem

Sources pushed deliveries to a leader that took anything with a valid proof, oldest first. Six mechanisms covered the ways in which a push can miss: routes and
leader notices, a second first sender, resends at leader changes, the inbox handover, forwarding of misdirected payloads, and retry passes from rotating members.
A review reproduced three stalls:

1. A member that replayed old deliveries with a forged list of overdue messages filled every batch.
2. A leader that left messages out was never suspected.
3. Unrelated payments waited behind one payer's backlog, and a backlog older than the log drained far more slowly than a new one.

Figures are **measured** unless marked. Times in tests are virtual. CPU times are from a shared machine with a load average of 25 to 40.

## Options

| Option | Verdict |
|---|---|
| Keep pushing, with a quota per peer | Not built. It ends stall 1 only, and adds a seventh mechanism. |
| A cursor per source in the version 2 header | Not built. Each proposal carries one header per source, so the bytes grow with the square of the partition count (estimated: 3 KB at 32, 200 KB at 256). Version 1 needs another path. A cursor that passes a stopped recipient or a heavy payer needs the repair loop anyway. |
| **The leader subscribes, and the outboxes are the cursor** | Chosen. No certified byte changes, and both versions take the same path. |

An outbox already says, under a certificate, what is not known to be consumed. It lags by one ack, so a new leader is sent about three batches of duplicates. Acks
have no outbox, but no batch is older than a message that it acknowledges, so the oldest waiting message dates the ack cursor.

Pulling removes the routes, because a provider talks only to its own validator. It removes the probes for stopped recipients, because the subscription names them.
And the leader decodes nothing that it did not ask for. [The rules](../docs/internals/earlier-versions.md#delivery-and-backlogs) have the rest.

## Results

| Case | Before | After |
|---|---|---|
| Simulator: a member replays captured payloads every 40 ms; slowest payment | over the bound of 1 s | 0.3 s |
| The leader withholds messages; acks; with terms of an hour | over the bound of 10 s | 5.6 s; 6.2 s |
| A payment after 50,000 messages of another payer | 440 ms | 60 ms |
| 20,000 senders, from checkpoints; from the log | 6.3 s, 68 MB; not run | 0.52 s, 9.6 MB; 0.46 s, 1.3 MB |
| `BenchmarkDrainBacklog`, us per message from checkpoints, alternating | 151, 217, 158 | 37, 44, 25 |
| The same from the log | 21, 33, 29 | 19, 27, 18 |
| Random faults, until drained: median, p99, worst | 0.90, 2.98, 3.96 s (12,000 seeds, taken from the earlier entry) | 0.12, 1.04, 2.2 s (3,000 seeds) |
| `BenchmarkBacklog`, which is all that a voter does per message, ns | 227, 276, 198 | **258, 319, 215** |

The gain for checkpoints comes from one change: a proof covers up to 256 senders in chain order, which share the certificate and the manifest's pages. It costs 1.4 to 2.0 times
the CPU time of the log, and still eight times the bytes. Senders more than 64 chains apart share nothing, and a sender's range includes its messages to other partitions.

With 4 validators of 6 one-thread nodes, 100 ms batches and 300 payments/s, the change is within the noise. Alternately, the CPU time was 28.7, 29.4 and 28.6 s before and 28.4, 28.3 and 29.0 s after.
The p99 was 258, 288 and 296 ms, and then 298, 277 and 306 ms. Nothing here has run on separate machines.

## What it costs

When a leader's own node for a source is killed, the refused connection brings a substitute at once. If it is paused, cut off or restoring, the leader must notice the silence: 0.5 s within a term, and 0.2 to 0.3 s at the start of each of its terms. Before, the source
leader sent directly once the header listed that validator as inactive. Only validators of several nodes, or one that is rejoining, can be in that state.

Suspicion samples one message per destination. A leader that withholds one among thousands for stopped chains, or serves one old message per second, keeps its term.

The simulator now has that second leader. Its backlog lasted 13.7 to 14.5 s in four seeds, and 22 s with slots of twice the length. That exceeds the slot of 10 s, which is all that the
guarantees stated: a slot is measured in certified time, and the leader backdates its batches by the skew bound. The guarantees now say so. We did not build a minimum drain rate. A leader
can fill its batches with its own payments, and a correct one with a slow log would be deposed, so the term's end would still be the only bound.

## Wrong guesses

- The mask of due messages was applied in place, to the slice that the evidence encodes. The first run of the random-fault test found it.
- A leader kept 64 deliveries after a gap. On a link that reorders, the one that it needed was usually dropped: 52 of 300 arrived in 5 s. It now keeps a window of them.
- A sender's share was 256 messages per batch. In the simulator, a flood of 250 per batch overloaded a slow destination, and every other chain was refused. The share now
  counts messages without an ack. Only chains that send 8 in one batch are counted, which keeps that map almost empty.

## A backlog that fed itself

`TestBacklogShrinksOnceAFaultEnds` failed in 2 of 7 runs before the streams, and in 1 of 25 after them. In that run the leader changed at almost every batch for 9 s. Each new leader
granted a window of 16 batches, was sent the whole backlog and every waiting operation, found its own first batch slow, and resigned. Its own provider looked silent meanwhile, so a substitute sent the backlog again.

| Change, cumulative; 24 runs each | Runs in which the backlog grew | Sum of the sampled backlogs, in seconds of load |
|---|---|---|
| None | 1 | 10.1 |
| A term starts with a window that fits the latest batch, and a substitute with the smallest | 0 | 9.2 |
| Consumed messages leave the window on arrival, and only the provider asks for an ack again | 0 | 9.5 |
| A leader does not resign over its first two batches | 0 | 8.9 |

These runs were at about 60% of the capacity, not 79%: we had measured it with too few payments under way, which showed when an overload settled more than the capacity.
At the corrected load no backlog grew in 24 runs, and twice the capacity settled 100 to 109% of it in four.

Only the first step is clearly above the noise. The second stays because the smaller window would otherwise be full of duplicates for the first batch of each term, and the third
because it breaks the loop whatever makes a handover slow. We do not know whether this loop is what left 390,415 payments pending on 960 machines.
