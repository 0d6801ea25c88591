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

## Method

Each region is a network namespace with a TUN device, on one AMD EPYC machine. A small program, which is not in the repository,
copies packets between the devices after 40 ms, and can drop those of one region. TCP is therefore real: BBR, an MTU of 1,500, no loss.
The program carries about 400 Mbit/s in all (estimated from TCP's rates). It shares four cores with the nodes and the load generator,
which leaves one or two idle. The generator is in the first region. There are 5,000 chains and two validators per region.

Figures are **measured**, as p50 / p99 in ms, from alternating runs of 12 to 36 s that include the start of the load. An audit
passed after each. In the first two tables, the third run of a row kept its data in memory.

| Load | Before (7f51fc8) | After (01b52d0) |
|---|---|---|
| 4,000/s on 2 partitions | 1,229 / 2,944; 1,056 / 2,534; 1,158 / 3,059 | 547 / 1,037; 493 / 813; 480 / 806 |
| 600/s, and record writes that make proposals 400 KB | 845 / 3,328; 890 / 3,789; 858 / 5,171 | 512 / 890; 525 / 858; 502 / 1,434 |
| 1,000/s; a region with 2 of 7 validators is cut off for 20 s. Worst window's p99 | 2,150; 2,176; 2,138 | 1,382; 1,338; 1,370 |
| 3,000/s within one region | 96 / 163; 89 / 174; 85 / 170 | 84 / 154; 88 / 146; 76 / 143 |

Much of the old p99 is the first seconds of a load. Later seconds of the second row had 1,200 to 1,400 ms.

## Each change

Each row removes one change from the final version, at 4,000/s on 2 partitions.

| Without | Cause of the delay | Runs | Its gain |
|---|---|---|---|
| Nothing | | 547 / 1,037; 493 / 813; 480 / 806 | |
| Votes to every member | A batch takes 195 ms instead of 153 | 637 / 1,037; 621 / 1,018; 643 / 1,069 | 140 / 220 |
| Queued messages before a proposal | Credits within a partition missed the next batch | 624 / 1,050; 618 / 1,043; 579 / 960 | 130 / 230; less with more partitions |
| The client's nearest node | Two hops | 547 / 890; 563 / 960; 602 / 947 | 70 / 130 |
| Padding on new connections | Slow start: a leader's first batches took 300 to 600 ms | 528 / 928; 506 / 902; 560 / 1,056 | 35 / 115 |
| Early forwarding to the next leader | A term's first batch was empty | 544 / 915; 554 / 915; 499 / 816 | Within the noise |
| Distance in the rule for resigning | Leaders resigned in turn after a start | 522 / 928; 518 / 896; 522 / 845 | Within the noise |
| The client's relative limit for a slow node | Clients changed nodes at 500 ms | 534 / 909; 480 / 819; 486 / 797 | None here |
| Distance in the batch limit | The limit grew from 170 payments | 528 / 877; 506 / 838; 464 / 778 | None here |

Gains are differences of medians. Two changes matter more at the target's rate per partition, here on a single partition:

| Change | Without | With |
|---|---|---|
| Padding, at 4,000/s | 547 / 1,088; 653 / 1,382; 570 / 1,184 | 499 / 752; 534 / 832; 515 / 784 |
| Distance in the batch limit, at 5,000/s (data in memory) | 685 / 1,542; 771 / 1,606; 755 / 1,562 | 534 / 858; 563 / 851; 547 / 845 |

Relays near the leader need more validators than four cores hold. With 18 members in simulated time, a relayed batch takes `3d`
and no leaf falls back to the leader.

## Cost

Broadcast votes give each of 40 members 156 sends and receipts per batch. At 45 us each (taken from elsewhere) that is 7 ms, or
0.23 cores for 6 partitions (**estimated**). The same nodes in one region pay the fixed cost of over four times as many batches. Signature
checks are the same, since a lock holds as many votes. Because the cost grows with `n`, so does the round trip from which members broadcast.

## What failed, and what was not built

- **Padding on all connections at once** was harmful. It filled the link, held up votes for 700 ms, and BBR then paced proposals
  at 15 Mbit/s. We first blamed the receive window, but enlarging it changed nothing. Spreading the frames over time gave 40 Mbit/s.
- **Slow start seemed absent** at leader changes. The resignations after a start had opened every connection of the small committee.
  It appeared once they were fixed.
- **CUBIC or Reno instead of BBR** avoid BBR's pause of 200 ms every 10 s, but started far worse: p99 2,650 and 2,253 ms against 1,107
  (one run each, before the padding). The choice stays with the host.
- **Seven validators as 3, 2 and 2** gave batches of about 100 ms, below `3d`, because two regions are a quorum. Hence six in the tables.
- **Pings to measure distance** were not built. An overloaded node would look distant, and broadcasting would add to its load.
- **Partitions in lockstep** would remove two of three waits, but every batch would take as long as the slowest partition's.
  That is 1,010 against 1,070 ms at p99, and no gain at p50 (estimated). Not built.
- **A second batch in flight** would save about 100 ms at p99 (estimated). It needs execution on uncommitted state. Not built.

## What remains

Two of the nine final runs without a fault missed 1 s. One had two slow seconds, although 99% of its batches took at most 260 ms. We suspect BBR's pause on the
connection that forwards operations, and did not confirm it. Forty validators add votes, a busier partition and slower machines, so we expect
batches of about 200 ms and a p99 of about 1.1 s there (estimated). Each millisecond of building, checking or applying a batch costs five at p99.

The cut-off region's window of 25 s on 40 VMs did not occur here in either version. There, the 27 remaining members were all needed for every batch,
and each checked every signature, so the likely cause is CPU time.
