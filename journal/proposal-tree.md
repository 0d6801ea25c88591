# Distributing large proposals

## Problem

A leader sends about 350 bytes per payment to each of 39 voters, and a busy partition needs about 1 Gbit/s. On the
target machines a node sends 200 to 400 MB/s, a message costs 45 us at each end, and a round trip takes 2 ms (all
taken from earlier measurements).

## Options

Counts are for 40 members. Times are **estimated** for a proposal of 300 KB at 300 MB/s.

| Option | Copies sent by leader / relay | Messages per voter | Time to the last voter | A slow relay delays |
|---|---|---|---|---|
| Direct (built) | 39 / 0 | 1 | 40 ms | |
| Tree with 6 relays (built) | 6 / 6 | 2 | 14 ms | 6 voters |
| 8 chunks, each through one relay | 1 / 4.75 | 9 | 8 ms | Every voter |
| 39 erasure-coded chunks | 1.5 / 1.5 | 39 | 7 ms | Nobody |

Plain chunks wait for the slowest of eight busy event loops. Erasure coding needs 1,521 messages, or 137 ms of CPU
across the committee, per proposal. The tree still reaches a quorum and the margin with one relay stalled, and
forwards the received buffer without copying it. It is the default from 4 MiB of total traffic per proposal. That
threshold is an estimate: below it, the tree saves under 10 ms and adds a dependency on another event loop.

A copy must be authenticated, or a relay could alter the evidence and make its leaves time out on a correct leader.
A signature by the leader would do that without an extra message. We chose a direct notice with the hash, because it
also tells the leaf that a proposal is due. With only a signature, the leader would have to infer a dead relay from
missing votes, which slow validation causes too.

## Measurements

With 40 members, delays of 0 to 4 ms and no bandwidth limit, so that only the costs show (**measured in simulated
time**, mean of 50 batches, without the batch interval):

| Direct | Relayed | Every relay drops its copies |
|---|---|---|
| 19.0 ms | 21.0 ms | 37.9 ms |

On one overloaded machine, with the setup of [split-signature-checks.md](split-signature-checks.md), median
settlement was 92, 90 and 117 ms direct, and 88, 206 and 118 ms with every proposal relayed (**measured**). Loopback
has no bandwidth limit to relieve, and a relay that waits for a core holds up its leaves.

## What else changed, and what did not

The leader answered each member's request for a body at most every 110 ms. With a batch every 40 ms, that would have
refused most repeated fallbacks. Each new proposal now resets the limit.

Evidence repeats each consumed message and ack, about 50 of the 350 bytes (estimated). Removing them needs a second
encoding of bundles that refers into the body and handles partly consumed bundles. It was not built: it saves a
seventh, where the tree divides the leader's traffic by 6.5.

## On 40 machines

All **measured**, one run each, on 40 VMs of 4 cores at 30,000 payments/s (see [latency-at-40-machines.md](latency-at-40-machines.md)).

- With relays, p50 was 477 ms and p99 3,302 ms. Without them, 419 and 5,811 ms. That is within the variation between runs.
- Leaves fell back to the leader 5,057 times for 1,107 proposals. A relay that waits for a core is late, so the leader
  sent many bodies anyway.
- A direct send to 39 members took 12 ms for 130 KB and 29 ms for 600 KB.

We had expected the leader's bandwidth to be the limit. It was not. Relays now start only when the direct sends of one
proposal would exceed 32 MiB.
