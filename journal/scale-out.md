# Scaling out to 1,280 nodes

## Problem

The target is 40 validators of 32 nodes on one-core machines. There a message costs about 45 us of CPU at each end, and
the first packet to a peer that was silent for 30 s can take seconds (both taken from elsewhere). One machine cannot
run 1,280 nodes, so each dimension was measured alone: 7 x 32 and 10 x 32 for the partition count, 40 x 3 for the
committee size. All measurements are from a shared 32-core AMD EPYC machine at a load average of 30 to 190, with
`cairn localnet up` or `cairn deploy`, and `cairn load`. Latencies are therefore only indicative. They are single
runs unless three values are given.

| Quantity | Measured | At 40 x 32 (estimated) |
|---|---|---|
| Node CPU at 937 payments/s per partition, 250 ms batches | 40 x 3: mean 9.7%, maximum 25.5% | 13% |
| Node CPU with 3,600 credits/s | 4 x 4: 29% to 32% | 25% to 30% for the top merchant's partition |
| Idle node CPU | 4 x 2: 2.2%; 7 x 32: 2.5%; 40 x 3: 2.6% | 3% |
| Idle messages sent per node | 7 x 32: mean 11/s | 15/s |
| Resident memory | 85 MB idle; 124 MB under load; at most 159 MB after 140 s | The same: 82 MB measured at start, with 1,280 addresses |
| Start with genesis import, 2 GB in 32 partitions | 0.5 s of CPU per node, 8 of 1,280 nodes running | |
| `deploy generate`, 1,280 nodes, 2 GB | 12 s, 30 MB of files | |
| `status` | 224 nodes: 0.19 s; 320 nodes: 1.2 s, with 1 s of CPU | 4 s of CPU |
| `audit`, 250,000 chains, pruned | 224 nodes: 7.7 s; 320 nodes: 17 s | About 60 s of CPU |

Eight nodes on one core would need about 105% of it, so 160 such machines are not expected to hold 30,000 payments/s.

## Who sends a delivery

At first the source leader sent each batch to the 31 other leaders. All leaders change at the same instant, so each term
opened about 500 connections that had closed since their last use, on the path of every payment.

| Option | Result |
|---|---|
| Open the connections before the term | Not built. Any failover changes the set of leaders, and each leader still sends 31 deliveries. |
| Relay through the source leader's own node for the destination | Not built. It adds a hop between validators. |
| The destination leader's own validator sends, from its node for the source | Chosen. That node has the batch anyway, and the connection already carries notices. |

Measured alternately, 7 x 32, 4,000 payments/s for 13 s, 250 ms batches, 5 s terms. Every payment was credited, with no retry.

| Sender | Mean connections per node | Mean node CPU | p99 |
|---|---|---|---|
| Source leader | 65, 69, 66 | 8.1%, 8.1%, 7.7% | 771, 720, 758 ms |
| Destination's validator | 48, 49, 49 | 7.6%, 8.0%, 7.7% | 774, 790, 682 ms |

CPU and latency are equal within the noise, as expected where a connection opens in a millisecond. The gain on a
network with slow first packets was not measured here. The largest connection count barely fell (122 to 143, against 128
to 136). The likely cause is the launch, where rounds time out: after a timeout a leader still sends to all others.

The first version stalled in the random-fault test. Acks have no retries of their own, so a node that had missed its
sibling's leader notice never sent them, while the source leader saw that validator voting and did not either. Now a
retried message makes the leader send its acks directly as well, and a delivery from another validator repeats the notice.

## Load generators

Shards took every n-th payment, so each of them submitted to all 32 partitions, mostly one payment per message, and each
entry node filled its own cache of recipients. Each also read from all nodes for the history. Now a shard takes the
senders of few partitions and the reads of few validators. Measured alternately for one of 32 shards on one core
(937 payments/s for 8 s, 4 x 32): 3.5, 3.0 and 3.5 s of CPU before, and 2.4, 2.6 and 2.5 s after.

## Rehearsal

10 x 32 on 40 loopback hosts, 2,000 payments/s for 40 s. Three hosts were killed, and then a whole validator was wiped.
All 80,000 payments were credited and the audit found no violation. The p99 of a second was 0.7 to 1.2 s at first, up to
2.1 s after the hosts failed, and up to 10.8 s after the wipe, with the machine at a load average near 190.

## Wrong guesses, and what is left

- Memory per process, genesis import and the fan-out of `status` were suspects. None needed a change.
- Idle CPU does not depend on the node count. One thread, probably the Go runtime's monitor, woke 260 times a second and used 45% of it.
- The next bottleneck that grows with the partition count is the 31 certified notices per node and batch: 140 of the 160
  messages a second of the median node at 7 x 32. Sending them through one node per validator would leave three messages
  per batch, and save an estimated 1.3% of a core per node at 250 ms batches. It adds a round trip to each vote and needs
  a failover for that node, so it was not built.
- At 40 x 3, signature checks take 27% of a node's CPU and execution 26%.

## On separate machines

The results are in [released-figures.md](released-figures.md). All figures here are **measured**.

**The next bottleneck is the busiest merchant's partition.** With 16 nodes per validator, 200,000 payments/s had p99 382 ms.
At 300,000 the other partitions kept up, and that one fell behind. One chain's credits cannot be split, so more nodes do not help.

**One-core hosts.** We had extrapolated that eight nodes fit a core at 10,000 payments/s, because 32 nodes on four cores
held it. They did not: a leader's burst has no other core to run on. That run also exposed two faults of recovery.

1. After the wipe of 30 validators, two partitions were still fenced 3.5 minutes later. The nodes whose answers were missing
   had three times the usual heap. We infer that retried deliveries had filled their 256 MiB queue, so that fence queries
   were dropped. Restarted with b39972e, which drops deliveries first, both partitions certified again.
2. Five partitions then certified only one batch in 10 to 20 s. A node's metrics showed large proposals and several
   rounds for few heights. A proposal could carry 1,024 old deliveries, each with its own certificate, to 39 voters.
   654713a bounds them at four per partition, and at least 128.

We repeated the whole run on new VMs with both fixes. The load was again not held (30% credited in time, against 39%).
Every partition had certified new batches four minutes after the wipe, and the outboxes fell from 369,000 to 258,000 messages in 115 s, against 26,000 in
66 s before the second fix. The VMs and backlogs differ, so that is no controlled comparison. The machines were returned before the
outboxes were empty. What remains is that a batch's size does not adapt to a leader that keeps timing out.

## After the work on backlogs

All figures are **measured**, one run each.

**160 one-core VMs again** (1d7c3cd). The load started about 8 s late, as a burst. It was still not held, but 56% were credited in time instead of 30%, the 30
wiped validators were ready in 131 s, and the audit completed with no violation. The outboxes drained at only 700 to 900 a second.

**4 x 32 on 96 one-core VMs at 30,000 payments/s**, in the same run, has the density of the full size. After the same burst, the busiest merchant's partition never recovered: p99 was 30 to 80 s, and 1% of
the payments expired. The audit passed. We reproduced it locally; the [causes](delivery-backlog.md) were credit tracing, inbox handover and client failover. The fixes were not run on such VMs.

**300,000 payments/s** were held for 45 s with 16 partitions (6025a67), where the hot partition had fallen behind before. Its p99 rose from 1.3 to 5.5 s, so it is still the next bottleneck.

**1,000 VMs: the run was lost to our own mistake.** At c8e1e76, 1,280 nodes on 960 one-core hosts were all ready about 15 s after the last host got its files. We gave the 39 load generators an absolute
`--start-at`, 50 s ahead, and issued the command two minutes later than planned. They refused it as 76 s in the past. We then waited for their histories instead of checking
that they ran, and returned the machines. The rehearsal had shown the same lateness, and we had not acted on it. The faults ran on an idle network, the first four at once. A repeat would have exceeded the machine time
allowed. Next time: derive the start from the hosts' clocks, and check the payment rate within ten seconds.
