# Credit in the same batch: built and removed

The code is commit 67cedc1, "Experiment: credit a payment in the batch that sends it", which the next commit reverts. This entry describes that code. The hashes f267c9b, 390a2c2 and 6984885 name steps that it combines.

## Problem

A payment takes two batches, or three through a relay, and one more removes it from the outbox. The experiment credits it in the batch
that sends it. It stays only if it gains 25% in capacity or latency over 6 partitions on 40 machines. [It lost there](#on-40-machines).

Figures are **measured** unless marked. The machine was shared, with load averages of 15 to 135, and one variant's p50 varies by a factor of 2 or more.

## Design

The option is `replica.ledger.credits_in_batch`. Only leaders read it. No encoding changes.

- A message is *local* if an incoming ack of its own batch covers it. It enters neither an outbox nor a bundle, and needs no evidence.
- The leader builds senders, then relays, then recipients (`ledger/waves.go`), with one block per chain. It offers a message only to a later wave, after the delivered
  messages of that recipient. Whatever is not consumed takes the outbox path: behind a gap, to a stopped chain, or from a chain that is also paid in that batch.
- A sender is built on the prediction that its messages are consumed. If one is not, it is built again. The block is the same, since the state hash omits the outbox.
- Voters need no waves, because a block lists what it consumes. Under version 2 they accept an incoming ack that equals an emitted one, and a consumed message
  that equals a local one. The blocks must have no cycle, or two chains without funds could pay each other (`delivery/local_sources.go`).

| Other option | Why it was not built |
|---|---|
| Acks that follow from the recipient's block | Saves about 15 of 300 bytes (estimated). Replay by chain and repair would need other chains' blocks. With explicit acks, neither changed. |
| A fourth wave that applies the acks | Every sender is loaded twice, on the leader's critical path. |

## Results

Five variants ran in turn, three times. "Start" is acab45a with its defaults. The others are 6984885, with these `--internal-option` values: `replica.max_batch_operations=16384`,
`replica.max_batch_messages=65536`, `replica.max_pending_operations=65536`, `replica.max_pending_bytes=134217728`, `replica.ledger.max_batch_checkpoints=4096` and `runtime.compute_slots=12`.
The command is `cairn bench capacity --skip-audit`, with 16 relays, on a new network. Every payment was credited.

**4 validators, each pinned to 4 cores that other jobs also used; 250,000 chains; 30,000/s for 25 s.**

| Partitions, option | p50 / p99 in ms | us of CPU per payment |
|---|---|---|
| 6, start | 73 / 205, 49 / 170, 34 / 111 | 79, 77, 90 |
| 2, off | 30 / 116, 26 / 96, 35 / 180 | 60, 61, 60 |
| 2, on | 43 / 142, 23 / 82, 50 / 154 | 60, 60, 53 |
| 1, off | 62 / 232, 47 / 186, 65 / 243 | 49, 47, 46 |
| 1, on | 48 / 177, 42 / 153, 38 / 129 | 47, 47, 46 |

In an earlier run, with one validator on cores that another job used heavily, "1, on" had 165 / 10,496 ms and "1, off" 155 / 1,702 ms. At 42,000/s, "1, on" then had 2,726 / 18,534 ms.

**The same at 45,000/s for 12 s**, which ends before checkpoints start and so overstates the capacity.

| Partitions, option | p50 / p99 in ms |
|---|---|
| 6, start | 117 / 326, 38 / 138, 118 / 328 |
| 2, off | 74 / 413, 70 / 235, 154 / 387 |
| 2, on | 58 / 166, 322 / 781, 117 / 400 |
| 1, off | 1,088 / 2,227, 3,021 / 5,683, 1,030 / 2,381 |
| 1, on | 104 / 509, 723 / 2,125, 81 / 275 |

**40 validators on 10 cores in all; 5,000 chains; 1,000/s for 15 s.** Only the fixed cost of a batch matters here, and the shortage of cores penalizes many partitions.

| Partitions, option | p50 / p99 in ms |
|---|---|
| 6, start | 309 / 554, 251 / 467, 282 / 515 |
| 2, off | 134 / 230, 148 / 259, 129 / 226 |
| 2, on | 112 / 266, 119 / 219, 92 / 187 |
| 1, off | 112 / 180, 103 / 169, 104 / 168 |
| 1, on | 61 / 92, 69 / 113, 63 / 100 |

By itself, on one partition, the option lowers the median p50 by 40% at light load and by 33% at 30,000/s. On two it gains 16% at light load, and nothing above the noise under load.
It saves no measurable CPU time. **That saving comes from fewer partitions.**

## On 40 machines

One set of 40 VMs of 4 cores, new networks, 40 clients, 30,000 payments/s for 40 or 45 s, not audited. Each figure is one run.

| Partitions | Credits in the batch | CPU per payment, us | p50 / p99, ms | Settled per second of 60,000 offered |
|---|---|---|---|---|
| 6 | no | 63.2, 63.0, 61.6, 62.4 | 246 / 2,035, 198 / 560, 221 / 675, 226 / 902 | 50,300 |
| 4 | no | 58.0 | 214 / 586 | 47,900 |
| 2 | no | 46.9 | 448 / 5,222 | 42,000 |
| 2 | yes | 47.0 | 318 / 2,995 | ended by our schedule |
| 1 | yes | 38.5 | 6,426 / 29,696; only 24,700/s settled | not run |

By itself it cut the median by 29% on two partitions. But it needs few partitions, and a partition has one batch in flight, so its serial path is the limit
long before the cores are. The best variant with it was slower than six partitions without it. It could win only after rounds overlap.

## Why one partition is near its limit

The leader's build, the transfer and the voters' execution follow each other, and no other partition uses the idle cores. With a fixed time F, a time s per payment and
a rate R, a batch takes F / (1 - sR). Timestamps in an instrumented build of 390a2c2, with pinned validators at 30,000/s (one run, 744 payments per batch):

| Stage | Elapsed us per payment |
|---|---|
| Leader: select, build, propose | 9.5 |
| Transfer on loopback | 1.4 |
| Voter: decode, digests, local proofs | 2.5 |
| Voter: execution and signatures | 8.9 |
| Votes and fsyncs, which are mostly F | 7.9 |
| Commit | 3.3 |

A proposal has about 300 bytes per payment. Two levels of six copies at 300 MB/s add 12 us on 40 machines (estimated), and s must stay below 33 us at 30,000/s.
So we expect one partition to be at or beyond its limit there, and to gain only at lower rates. Smaller proposals, or building batch h+1 while h is voted on, would lower s. Neither was built.

| Change for few partitions, with the option off too | Effect by itself |
|---|---|
| Tasks by their number of inputs; 600,000 predicted keys divided among the partitions | Not timed |
| Manifest and payments root beside the execution | Moves 1.7 us of a voter and 1.1 of a leader off the serial path (profile). The p50 did not show it: 53 and 48 ms before, 42 and 75 after. |
| Busiest chains first, in tasks of half the size | A batch took 18.9 and then 16.6 ms; with 12 compute slots, 15.9 and then 11.2 ms (one run each, not pinned) |
| `runtime.compute_slots=12`, since an execution gets no helper while signatures hold the slots | See the previous row. An earlier pair of runs showed no gain. |
| Small waves and signature jobs divided among the cores | Not resolved: another job spoiled the one comparison. |

## Wrong guesses and bugs

- We expected the outbox, the evidence and the later ack to be a visible part of the CPU time. They are at most 2 us at a fixed rate, where shorter batches use up what is saved.
- We expected the busy merchants to have adjacent IDs, and so to share a task. The generator shuffles them.
- The first check of a local ack used `CompareEmittedAcks`, which ignores the sequence. A leader could have removed unconsumed messages from an outbox.
- The first prediction left the earlier messages of the channel in the leader's outbox, while voters removed them.

Unit tests found both bugs. An audited run had passed with them, and the ledger's property test with the second.

## Checks with the option on

- 1,500 simulator seeds with random faults and Byzantine members, which had 63,630 local messages.
- The ledger's property test with restarts, failed writes and corruption.
- `cairn bench rejoin` on 2 partitions with an archive and vote traces: all ten checks of the audit passed.
- Audited capacity runs of 40 pruning validators, and of 4 under the race detector.

## Missing for production

1. **Two tests fail from f267c9b on, with the option off:** `TestRefillCrossesASlowLinkWithoutRepeats` and `TestBacklogShrinksOnceAFaultEnds`. The virtual loop draws random numbers for each parallel
   task, so that commit changes every schedule. The start fails them too, in 1 and 2 of 20 schedules that differ only by extra draws. Neither cause was diagnosed.
2. No adversary forges local messages, acks or cycles on purpose. One unit test covers those checks. Spin, the planted bugs, the upgrade test and the promise check were not run.
3. The audit accepts local acks, but does not check for cycles.
4. Receipts, statements, closings, the history store and the lookup of old credits were not reviewed for a credit in the batch of its debit.
5. Replay by chain, repair and fail-stop needed no change and pass the checks above, but F1 to F3 were not run on real processes.
6. A batch beyond the byte limit is built a second time, without waves. Refunds and events are local only if their recipient is also paid in that batch.
7. The workload's merchants never pay. Where many chains both pay and are paid in one batch, fewer payments are local.
8. The limits above do not follow from the partition count, and the manual says nothing of local messages.
