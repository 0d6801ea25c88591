# Stale nodes, forwarded reads and failover

A validator that was cut off or had a hung disk stayed ready and served old balances. `test/answers` reproduced both: waits on
such a node did not end within the test's two minutes (measured).

## What counts as stale

Only the last row was built. The others were rejected by reasoning.

| Signal | Misses |
|---|---|
| Time since the last applied batch | A node that replays old batches |
| Lag behind the highest known certificate | A node that is cut off, and so knows of none |
| The batch's timestamp against the node's clock | A node with a slow clock. It also needs `max_clock_skew` of slack, or one leader's clock makes every node stale. |
| All three | A node that is steadily less than 4 s behind |

The check runs in the caller of `Replica.Status`, because a hung disk can block the loop that publishes the status. For the same
reason, a goroutine of the API ends the waits. The replica keeps the admitted operations and still takes those of its peers:
without a quorum every node is stale.

## P5 across forwarding

A forwarded read was at batch 4 after the same node had answered at batch 6 (measured). Each server now keeps the highest height
that it has shown. A height from another validator needs a certificate first, or one false claim would block all reads.

That covers one process. The signing fence covers earlier ones. A node without a fence for the partition asks a quorum for their
heights and adds one. The first draft cached that survey for 4 s, which is wrong: the validator's other node can answer meanwhile. Each read now
needs a survey that began after it arrived. In an idle network it then waits up to 1 s for the next batch (estimated).

The same survey refuses a cursor above the network's height. Waiting for a timeout instead would let a new network pass the cursor.

## Failover

The client's stall deadline grew by 0.5 ms per unanswered request, and it stayed 5.6 s on a silent node (from an earlier trace). The
deadline is now fixed. The delay was meant to protect an overloaded partition from repeated submissions, so the window restarts at 4,096 instead.
A stream reports `not_serving` at 500 ms of lag. Reads use the 4 s limit, because after an idle second a node that is 160 ms behind shows a lag of 1.1 s (estimated).

Measured with one of four validators cut off for 30 s at 15,000 payments/s, in network namespaces on a shared 32-core machine. The limits for the worst second's p99 are
1,500 ms at the cut and 500 ms after the heal. Earlier traces had 1.8 to 6.6 s and 8.2 to 10.3 s. The changes were not measured separately, and neither was an overloaded partition.

| Load average | Cut, ms | Heal, ms |
|---|---|---|
| 15 | 1,133 | 248 |
| 26 | 1,453 | 363 |
| 45 | 934 | 707, above the limit. The machine's load is the likely cause, but that is not established. |

Three consecutive runs at e8d674b had 2,138, 768 and 947 ms at the cut, and 106, 126 and 93 ms after the heal. All audits passed, but **the first exceeds its limit**.
Lint and tests ran on the other cores and the same disk then, and its steady p99 was 172 ms against 47; that cause is not established. No series of three had passed by then.

An overloaded partition still drains (measured, one run, no node failed): four validators on two cores, offered 40,000 payments/s for 15 s by
four clients, credited all 600,000 in 44 s with a clean audit.

[A later entry](cut-latency.md) has the traces of slow runs, their fixes, and a series of three that passed.
