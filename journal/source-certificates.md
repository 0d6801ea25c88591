# Source certificates in a proposal

## Problem

With 32 partitions, a batch consumes messages from about 31 source batches, each with a certificate of at least 27
votes. A node that hosts one partition has seen none of them. It verifies about 840 vote signatures per batch, against
about 100 owner signatures, and more nodes do not reduce that.

## Options

Measured on one core of a shared AMD EPYC machine with a load average of 50 to 70 on 32 cores, three runs each.

| Option | Voter CPU per batch | Evidence per batch |
|---|---|---|
| All votes in the evidence | 22.3, 22.3, 19.2 ms | 63,303 B |
| BLS, one aggregate signature per certificate | 52.5, 47.6, 47.4 ms | 9.7 KB (estimated) |
| BLS, all 31 aggregated into one signature | 13.9, 14.0, 13.8 ms | 8.3 KB (estimated) |
| Headers only, announced by the validator's own nodes | 0.09, 0.11, 0.08 ms, plus the notices | 8,061 B |

The first and last rows are `go test ./internal/delivery -run none -bench VerifyEvidence -cpu 1 -benchtime 40x`. The
BLS rows are a standalone benchmark on blst 0.3.17, with signatures in G1 and the sum of 27 public keys per certificate.
It was never integrated and is not in the repository, because it needs cgo. It also measured 0.25 to 0.27 ms to sign a vote.

Aggregation removes the bytes but not the CPU, because each distinct header still needs its own hash to the curve and
Miller loop. Storing certificates once per node gains nothing either: a node with one partition uses each one once.

## Choice

Headers only. A validator's node for the source partition has already verified the certificate, so it sends the header
hash to the validator's nodes for the destinations. That adds no trust, since they all hold one key.

- If the notice is missing, the voter asks the leader for those votes, which costs one round trip. So f failed nodes in
  every partition, in different validators, still stop nothing.
- A voter rejects the proposal if the votes have not arrived after one second, unless it has a lock by then. Proposals after round 0 carry all votes.
- A leader must not serve votes that a Byzantine source forged under a true header. Its own source node therefore sends it
  the whole certificate, and it skips verification only for those exact bytes.

## Cost, and what is not shown

A node sends and receives 31 notices per batch. At 90 us of CPU per small round trip (taken from elsewhere), that is an
estimated 2.8 ms, so the expected gain is about 7x, not the 200x of the table.

At a small size the gain is within the noise. Measured alternately against commit 54438df on the same loaded machine,
with 13 validators of 8 processes each, 200 ms batches and 400 payments/s for 6 s, all credited:

| Version | CPU of all nodes | p99 |
|---|---|---|
| All votes | 39.9, 35.0, 42.3 s | 445, 458, 467 ms |
| Headers only | 36.3, 38.7, 39.0 s | 435, 461, 464 ms |

This entry has no end-to-end run at 40 validators and 32 partitions. The notices and deliveries, whose number grows with
the square of the partition count, are the likely next bottleneck.

## Cached committee keys

Keeping a 1.5 KB table per committee key cut a batch of 27 signatures from 764, 680 and 603 us to 642, 524 and 457 us
(measured, interleaved). That gain is independent of the above and applies to every vote.

## One registry per validator

On 960 one-core machines the number of messages set a node's cost, and 62 of them per batch were these notices (taken from that run's report).

| Option | Messages per batch at 32 partitions | Verdict |
|---|---|---|
| A notice to every sibling | 62 on every node | Before |
| One node collects them and pushes a digest on a timer | 2, and 64 on that node | Not built: a vote would wait for the timer. |
| **One node collects them, and a voter asks about what it lacks** | 3, and 96 on that node | Chosen |

`TestVoterSendsTwoMessagesPerBatchForAnyPartitionCount` counts them. The cost is one round trip inside the validator before a vote, so the registry
answers outside its loop. If it is down, that validator's voters wait 50 ms once and then fetch all votes from their leaders. A validator in one process
shares its verifier, so it asks nothing, and a notice no longer wakes the other loops. This has not run on separate machines.
