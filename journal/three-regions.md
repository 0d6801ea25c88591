# Settlement over three regions

## Problem

The target is a p99 of 1 s with a round trip of 80 ms between three regions. Forty VMs at 30,000 payments/s had p50 1,170 ms
and p99 2,000 to 2,300 ms (taken from an earlier run). A tenth of the payments pass a relay chain and need three batches, so the
overall p99 is their p90.

## The roofline

All **estimated**. `d` is the one-way delay of 40 ms. A partition has one batch in flight, so work waits between 0 and one
batch time `T` for the next proposal. A hop marked * is free one time in three.

| Step | Before | Now |
|---|---|---|
| Client to its node for the sender | `d` * | 0 |
| That node to the leader | `d` * | `d` * |
| For each batch: wait for the proposal | 0 to `4d` | 0 to `3d` |
| Proposal, prepare votes, lock, commit votes | `4d` | `3d`: no lock is awaited |
| Certificate to the next leader, or to the client's node | `d` * | 0 |
| Credit result to the client | `d` * | 0 |
| Direct payment, two batches: mean / worst | 610 / 840 ms | 390 / 520 ms |
| Through a relay chain, three batches: mean / worst | 880 / 1,200 ms | 570 / 760 ms |

The client's credit query and the source certificates are off this path. The old p99 was 1 s before any CPU time, and with 40
members a proposal of 160 KB or more took another `d` through a relaying voter.
The p99 is now about `5.1 T + d`, and meets the target while a batch takes under 190 ms, of which 120 ms are the network.
