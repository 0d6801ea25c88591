# Naming a slow member

## Problem

With 15 ms on each write and fsync of one of four validators, the settlement p50 rose from 30 to 208 ms (measured), and every tool reported a healthy network.

## Decision

Each node reports the typical time of a log write, and of its computation for another leader's batch. The tools and the alert compare it with the median member of the
same partition, which does the same work: slow is three times that, plus 10 ms. In the case above, `status` named the disk in 7 of 9 calls, 2 s apart from the start of the fault (measured).

| Option | Why not (reasoned) |
|---|---|
| Fixed limits | The time of a batch depends on the load, and that of an fsync on the kind of disk. |
| Whose vote the leaders wait for | A member outside the quorum is never awaited, though its clients and its terms suffer. A distant member always is. It remains as a metric. |
| The median of the recent batches | A slow second has far fewer batches, so fast ones would outweigh it for most of the window. The node takes the median of eight per-second means. |
| The round trip time, to name slow links | Every member of a small region would be named. Links are therefore not compared. |

## A miss

The first trial of a starved CPU put twelve busy loops on one node's core, just after an overload. The node was over 700 batches behind and no longer voted, so it had nothing to compare.
`status` called it "Joining", which needs no action, and `doctor` found no problem. A node that was ready, and then replays for 5 s, is now "Behind", with the resource that its own counters show.

In a second trial the node kept up, and was named at 32 ms per batch against 3.5 ms. With one and with three busy loops it was not named (measured, 3,000 payments/s).
