# Auditing a live, pruned network from outside

## Problem

The API has no snapshot reads: each page of a listing shows another batch, and partitions advance separately. Summing
listed balances under load counts some payments twice and others not at all. A pruned network also has no blocks to replay.

## Options

| Option | Assessment |
|---|---|
| Require a drained, idle network | Not built: a production network is never idle. |
| Replay each partition alone, then match all messages | Not built: it keeps every message, about 1 GB more per 10 million (estimated). |
| Merge all partitions by timestamp on one thread | Not built: applying 10 million payments costs 117 CPU seconds (measured in the chosen design). |
| Replay partitions in parallel, and match messages after each second of ledger time | Chosen. Only messages in flight stay in memory, and `--at` is one more window boundary. |

Without history, the audit takes a cut, lists chains, outboxes and channel counters, takes a second cut, and replays the
batches between the two. A message in flight at the second cut was either sent between the cuts or in its outbox throughout.

Balances that differ from client histories are a violation only with `--complete-history`. Otherwise one payment made
outside the load generator would fail the audit of a correct network.

## Cost (measured once each; one validator, 8 partitions, a shared 32-core machine)

| Network | Mode | Load average | Time | CPU | Peak memory |
|---|---|---|---|---|---|
| 250,000 chains, 10 million recorded payments (3.6 GB of history, estimated) | From genesis | 70 to 100 | 53 s | 345 s | 5.5 GB |
| The same, still under load | From genesis | up to 230 | stopped after 200 s | 342 s | 5.1 GB |
| The same | From state | about 100 | 41 s | 168 s | 4.2 GB |
| 2.5 million chains, no payments, cold node | From genesis | 120 | 33 s | 43 s | 1.5 GB |

In the first row, the model takes 39% of the CPU time, reading the history 32% (mostly JSON decoding), and fetching
and decoding batches 14%. Audits of 40 validators and of 1,280 nodes were not measured here.

## Wrong guesses

- The first model checked a batch's emitted acks before its blocks, and reported 8,770 false violations. An ack is emitted
  by the batch that consumes its message.
- Comparing the chains that nodes list does not notice a chain that one node omits. Each page is now checked against the
  genesis accounts. A node that omits a chain opened after genesis is still not noticed, unless the total changes.
