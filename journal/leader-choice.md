# Choosing leaders that are not slow

## Problem

On 40 VMs, two or three always lose 0.3 to 0.6 cores to other tenants. As voters they cost nothing, since a batch needs 31 of 40. But the schedule
made each of them a leader in turn. In one run, one such VM led 7 of the 15 slowest batches, at 0.8 to 2.5 s each (**measured**). It resigned, but only
its next slow proposal could say so, and the next member in the schedule was taken whatever its state.

## Options

| Option | Result |
|---|---|
| Leave slow members out of the header's active set | Not built. Delivery, the durability margin and `status` read that set. |
| Resign at once after a slow build | Not built. Under a backlog every build is slow, and each handover sends the inbox again. |
| Let the proposer choose among the next `1 + n/10` scheduled members | Chosen |

A certificate holds the first 27 votes, so every node already sees who is fast, with no new message. The proposer takes the first choice that
was in 85% of recent certificates, or else the best. Always taking the best would give one machine several partitions.

A Byzantine proposer could already skip f members by calling them inactive. It can now skip four more of 40. Terms still end, and a
leader that censors is still replaced by timeouts. Committees under ten members keep the fixed schedule.

Since [leader cycles](leader-cycles.md), a proposer takes the first eligible member that was in half of them.

## Gain

It landed with [packed chains](garbage-collection.md), and was not timed alone. Its own effect shows in who leads. Of the node-seconds in which a
VM lost over a quarter of a core, a fifth were spent leading before the change (43 of 217). After it there were fewer than 9 of about 255 (**measured**, one run each).
