# Shorter batches

## Where the time goes

**Measured** at bf016186 on 40 VMs of 4 cores, with a round trip of about 6 ms, 6 partitions and 40 clients. Each column is one run of 50 s, without an audit. Times are the median's, in ms.

| | 30,000/s | 80,000/s |
|---|---|---|
| Batch interval | 7.6 | 2.2 |
| Build | 3.1 | 12.2 |
| Proposal transfer, with the forwarder's hop | 5.3 | 16.5 |
| Execution and owner signatures | 2.9 | 9.5 |
| Prepare vote: write and transfer | 3.3 | 5.2 |
| Lock transfer, with both checks of its votes | 6.1 | 8.3 |
| Commit vote: write, transfer and margin | 3.6 | 6.0 |
| Check of the votes, certificate write and apply | 5.2 | 9.7 |
| **Batch** (limit; operations) | **37** (14; 187) | **70** (16; 953) |
| Wait for two batches to start | 40 | 85 |
| Admission and forwarding | 17 | 45 |
| Two batches, up to their certificates | 53 | 141 |
| Delivery | 9 | 19 |
| Result to the client | 15 | 28 |
| **Payment** (limit; slowest 1%) | **135** (40; 291) | **318** (47; 745) |
| Hosts: computing; other guests; waiting | 40%; 7%; 41% | 53%; 6%; 29% |

So a payment takes 3.6 to 4.5 batch periods. The five to six of [the earlier run](version-4-on-40-machines.md) included [the generator's stalls](generator-stalls.md).
Three are inherent: half a period of waiting and one batch, for the debit and for the credit. The rest is one-way delays and the writes at both ends.

A shorter batch has fewer operations, so at 80,000/s each millisecond of a batch's serial path costs a payment about 10 ms (calculated), and one outside it 1 ms.

## Changes

| Change | Gain by itself |
|---|---|
| The [batch interval](../docs/internals/backlogs.md#batch-interval) spends up to twice the spare cores. A leader with 0.8 spare cores waited 36 ms while the hosts were 41% idle. A saturated node is almost unchanged. | Up to the 7.6 ms above, for 0.2 cores (estimated) |
| Interrupts no longer count as another user of the idle cores. | A 5% shorter interval with the 3% of interrupts above (calculated) |
| The leader verifies votes in groups of eight while it waits for more. | 0.5 ms in each phase (estimated from the profile) |
| The signature list is encoded and signed while the batch is built. | 0.5 ms at 80,000/s (estimated) |
| A check of up to eight signatures takes no compute slot. | 2 ms of admission at 80,000/s (estimated) |

## Results

**Measured** at 31fa3ffe, which has all of these changes, on 40 other VMs. Each row is one run of 25 to 36 s, without an audit. **These hosts were faster**: execution took 5.8 instead of 8.5 us
per operation. So only the steps that shrank far more than that show a gain: at 30,000/s the interval fell from 7.6 to 2.0 ms.

| Run | Median batch, ms | p50 / p99, ms | Worst window's p99 |
|---|---|---|---|
| 30,000/s | 22 | 94 / 237 | 291 |
| 80,000/s | 37 | 163 / 426 | 490 |
| The same, with large signature groups on threads at nice 10 | 39 | 166 / 376 | 432 |
| The same, without the tree | 38 | 195 / 896 | 1,114 |
| The same, with 9 partitions; the generator was up to 1.2 s late | 43 | 310 / 1,274 | 1,440 |
| 100,000/s, with 9 partitions | 52 | 261 / 1,165 | 1,414 |
| 30,000/s, with ten members paused | 22 | 92 / 739 | 1,094 |

In the pause, the worst second's p99 was 1,395 ms in the first two seconds, and 294 ms after them.

**More batches have a cost.** At 30,000/s, 114 instead of 187 operations share one certificate of 2.1 KB, which adds 7 bytes of history per payment (calculated), and more at lower rates.
The nodes also make two thirds more log writes. Where history size matters more than latency, set `replica.batch_interval`.

**The low priority was removed.** I expected votes and executions to wait less for a core, but no step of the median batch got shorter. One slow leader explains as much as the difference at the p99.
On one machine, with 7 validators of 4 cores at 66,000/s, it only lengthened the wait for signatures, from 3.3, 5.2 and 4.8 ms to 7.6, 6.9 and 7.9. It could also starve those checks on a shared host.

## A slow leader after an idle period

In both runs at 80,000/s that began with a slow leader, it kept its term: for 6 s at 8 to 13 batches per second, and for 10 s at 3 to 11, while the others had about 25. That set the worst window.
A leader expects a large batch to take as long as twice its predecessors' throughput would need, up to the target duration. After an idle period that throughput is 0, so anything below 300 ms passed.

| Option | Verdict |
|---|---|
| Compare with the node's other partitions | Not built. Their loads can differ as much. |
| Hand over after 1 s of batches of twice the usual duration, whatever their size | It also ended the term of a leader that drains a moderate backlog at a good rate, which `TestSlowLeaderHandsOverOnceItsExcessAddsUp` forbids. |
| The same, only while the expected duration is at its bound | `TestBareQuorumWithASlowMemberKeepsItsThroughput` took 1.63 s instead of 1.24. There the slowest member sets the duration under any leader. |
| **The same, only with spare voters** | Chosen. The price is one needless handover after a long outage. It has a unit test, and was not timed on separate machines. |

## A voter's CPU time

None of this changes it. **Measured** with `cairn bench voter`, 18 s of warm-up and 12 s of load, alternately: 56.2, 57.8 and 46.3 us per payment for 0e0bb7a, and 39.8, 40.6 and 35.6 for 2ab3f73d.
That is 29% less, and **the goal of 40% is still missed**. Signatures are 46% of the profile, at 18 us for an owner's and 17 for a vote. No other function has over 6%.

| Option, all estimated | Why not |
|---|---|
| Send operations ahead, so that one group covers all six partitions | Groups of 600 instead of 100 save 2 us per payment. The further messages cost 1 us, and late operations form a second group. |
| Check a certificate's votes together with the next list | 0.7 us, and the apply waits for that list. |
| Fewer checks of each owner signature | 14 of a half's 20 members must vote. With 17 per signature, four slow members would fail a round. |
| Send each signature's decompressed point | 2 us, but checking that point needs field arithmetic. |
| Keep the progress file open | 0.5 us, and a replaced file would go unnoticed. |

## What stands in the way

| Option, all estimated | Why not now |
|---|---|
| Build the next batch during the vote | It would hide 8 of 30 ms, and 22 of 70. Rows, streams, outcomes, keys, the manifest and the inbox would each need a second uncommitted layer. |
| Commit during the certificate's write | 1 to 2.5 ms. Reads, saves and deliveries would each have to wait for that write (P5). |
| [Proposals of inputs only](input-only-proposals.md) | Half of the bytes, or about 4 ms at 80,000/s. It needs a second way to obtain a body. |
| Entry nodes forward once per batch | A leader gets about 160 such messages per batch, beside 195 for the vote. Holding them without missing a batch saves only a fifth. |
| Small machines: start the leader's certificate write before its sends | On 480 VMs of one core (**measured** at 1977cb38, one run), the p50 / p99 at 30,000/s was 243 / 509 ms with voters 62% idle. The leader's core is the limit: the interval took 21 of a batch's 85 ms, and the certificate's write 11. Writing first would delay the certificate for every voter, and was not tried. |
