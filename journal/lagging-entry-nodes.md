# Leaving a lagging entry node

## Problem

A client left its node only when results had taken 500 ms for two seconds, or after 500 ms of silence. A node that applied batches 200 ms late
kept its clients for ever. With one such node among seven, and outside the quorum, the p99 of all payments rose from 23 to 213 ms (measured).

Latency alone cannot decide it. When the whole partition is slow, every client would change nodes and repeat its unanswered submissions,
which is why the earlier limits were so long.

## Options

Only the last was built. The reasons against the others are reasoned, not measured.

| Option | Result |
|---|---|
| Lower the limits, or relate them to the best latency so far | Every overload and leader change would move every client. |
| The node reports its own delay from certificate to application | It misses a pause, a slow link and a starved API. Equal delays everywhere would again move everybody. |
| Submit a copy to a second node | It doubles the load when that is highest, and makes each result ambiguous. |
| Put the height in each stream response, and open a second stream | Exact, and independent of a read's wait for an execution. It does not work with nodes of 0e0bb7a, and needs a ping for quiet streams. |
| **Ask a second node for its position, and the own node for that height** | Two existing calls, with no clock. It fires only if another node is really ahead. |

The own node gets 75 ms, or half of the typical latency, plus the reference's response time. Checks start when results take 100 ms, and occur every 2 s, or
sooner after a rise. A lying reference can make a client change nodes once, after which another is asked. The reference is the client's last candidate, so with more than one
the liar is not the next node to be tried.

## Result (measured)

Seven validators on one quiet VM of 32 cores, 28 clients, 1,000 payments/s for 7 s. The faulty node leads no partition. Three alternating runs of each client;
each cell has their p99 in ms, and the range of the maximum.

| Fault | Before | After |
|---|---|---|
| None | 28, 23, 21; 28 to 41 | 21, 24, 21; 27 to 32 |
| One node's writes and fsyncs take 50 ms, from the third second | 213, 213, 211; 222 to 226 | 25, 64, 21; 211 to 224 |
| The same from the start | 218, 214, 214; 224 to 242 | 25, 27, 40; 206 to 232 |
| One node is paused for 2 s | 350, 251, 242; 554 to 570 | 37, 57, 58; 250 to 290 |
| One node runs for 30 ms in every 250 | 232, 226, 238; 261 to 486 | 74, 92, 61; 240 to 422 |
| All nodes' writes and fsyncs take 30 ms | 691, 704, 688; 723 to 742 | 768, 704, 698; 733 to 800 |
| 120,000 payments in 6 s, with all nodes on three cores: seconds until all were settled | 12.6, 11.6, 10.6 | 13.4, 9.8, 11.9 |

No payment failed. The last two rows are the cases in which a change of nodes could only hurt, and their ranges overlap.

## What it does not find

A node that applies batches on time, but admits or forwards slowly, is still left by the limit of 500 ms. A lag below 75 ms is tolerated.
