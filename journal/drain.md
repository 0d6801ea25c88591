# Draining a network for its upgrade

## Problem

Versions 3 and 4 number messages differently, so a message that crossed the change could be credited twice or never. A review of the first plan had shown that, and that partitions
which each look empty prove nothing, because a relay can send later. Payments may pause for 15 s, and none may expire. [The manual](../docs/internals/upgrade.md) has the rules.
Only the chosen options were built, unless a row says otherwise.

## Who ends the drain

| Option | Why not, or why |
|---|---|
| Governance signs three records, and the command submits two of them | A lost connection or a closed laptop leaves payments stopped until someone notices. |
| Each partition resumes at a deadline of its own | Unsafe. One can resume after another has learned the upgrade. Only the admin chain may decide. |
| **The draining record authorizes two derived successors, and the admin partition's leader proposes one** | Chosen. The proposal file and its three commands stay as they are, and the simulator runs the same code. |

The leader's change bypasses the mempool, which the waiting payments fill: it would have queued behind their signature checks, or been refused.
Certificates go only to a validator's own replica. A broadcast would have cost each admin replica about 1,000 certificates per second with 32 partitions (estimated).
The overlap is strict, since a batch can have its parent's timestamp.

A leader may repeat an ack, which makes a chain uncovered again. With a third of the members faulty, all of 6 leaders are correct in 9% of the terms (estimated), so the intervals would rarely
have overlapped. A drained batch's child can now have no ack, nor, after a review, a replayed committee change. A faulty leader can still withhold checkpoints for its term, which a longer timeout outlasts.

## What the previous release does

My first format gave the record a new field, so that 0e0bb7a could not even vote for a drain. On real processes that node was safe, but took the batch that it could not decode for
a forgery. It discarded the tail of its log and restored from its peers, about 40 times per second (measured, from its log), and in one of two runs started the new build with a gap in its log.
The timeout is now part of the encoded version number. That node stops before the epoch, says `upgrade cairn and restart`, and continues from its own data.
The price is that old nodes do vote for the change, so the command has to check every node's build.

## The switch in a node

A replica waits for the savepoint, and opens its ledger again by the path of every start. So no step needed a crash case of its own.

- **One state sync service.** I had planned one for each engine. But a wiped node cannot know the version of the pivot before it searches, and two wiped members of four
  need the last savepoint of version 3 from peers that have already converted. The service already served that format, so it now chooses the download by the pivot's header.
- **A savepoint without a chain.** Restoring from peers is not enough: every member can fail the same save. Version 3 opens such a savepoint, repairs the chain from the log, and saves that height again.
  A validator at first restored only once a quorum had converted. A review showed that one chain, stopped on f + 1 members, then halted its partition. It now restores once f + 1 report the chain running.
- **The event loop.** The first version converted on it, for about 2 s (measured), and `/livez` fails after 10 s. The conversion now runs beside it. That changes no pause.

## Faults

1,500 seeds of the simulator with ordinary faults found no defect. Its disasters, moved around the upgrade, failed in 73 of 600 runs, all without demanding a resume statement. In 72, a partition's last surviving batch
was two epochs behind, which any two quick committee changes can cause, and the fence waited for an answer that could not come. It now says that the state is old.
Another 800 runs found two more defects. Such a partition did not take a statement from a peer, because it could not compare the named batch. And a node that had restored the last savepoint
stopped at its conversion if its log awaited a refill. One case was [fixed later](upgrade-pause.md#faults): only the certificate of a switch survives, so every fence answer names an epoch that nobody can prove (seed 15 of "loss of every disk").

## Where the time goes

All measured on one shared machine of 32 cores at a load of 30 to 85, with the data in memory, 250,000 chains and 6 partitions. No payment failed or expired.
The phases are from one node's log. The run is too short for percentiles over machines, so the table has the first and the last partition.

| Network | Drain | Save and conversion, first to last partition | Longest payment |
|---|---|---|---|
| 1 validator on 5 cores, 2 GB of records, 30,000 payments/s, 5 minutes of past load at that rate | 0.95 s | 1.4 to 2.1 s | 3.7 s |
| | 0.78 s | 1.1 to 1.7 s | 3.0 s |
| | 1.30 s | 3.0 to 3.5 s | 5.7 s |
| 4 validators on 2 cores each, 700 MB, 5,000 payments/s | 1.18 s | 0.6 to 1.7 s | 3.2 s |
| | 0.98 s | 0.6 to 1.5 s | 2.8 s |
| | 0.75 s | 0.4 to 1.1 s | 2.6 s |

The last partitions were last because all six share the node's cores. The limit is about 1 s on 5 cores (estimated): 250,000 checkpoints at 12 us, and [the conversion's](conversion.md#time) 2 s of CPU time.
The rest of the longest payment is the backlog. I stopped at a third of the budget. Forty machines, a real disk and the channels of a week were not measured.
