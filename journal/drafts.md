# Voters build the batch while the leader does

## Problem

At 70,000 payments/s on 40 VMs, a batch of 613 operations took 51 ms (**taken from** [that run](version-4-second-measurement.md)). Four steps that follow each other took 28 of them:

| Build | Transfer, through the tree | Execution | Owner signatures after it | Certificate write and apply | Votes and the rest |
|---|---|---|---|---|---|
| 7.1 | 12.8 | 5.6 | 2.1 | 5.8 | 17.5 |

The report calls the tree's second hop "voter's queue", because a leaf counts from its notice. [Signature lists](signature-lists.md) had already hidden most of the signatures.
A payment takes 4.5 batch periods, and a shorter batch is also smaller, so each millisecond here costs a payment about 8 (calculated).

## Options

| Option | What overlaps | Verdict |
|---|---|---|
| Operations ahead, and a body that refers to them | A third of the transfer | Not built alone. Build, transfer and execution would still follow each other. |
| [Proposals of inputs only](input-only-proposals.md) | Half of the transfer | Measured before, with no gain: the inputs left after the build. |
| Build the next batch during the vote | The leader's write, apply and build | Not built; see below. |
| **Send the inputs before the build, and let voters call `Build`** | The build, with the transfer and the voters' work | Built |
| **Also send operations once the previous batch has a lock** | Their transfer and signatures, with that batch's commit phase | Built |
| Voters derive the header too | The header's transfer | Not built. The draft would become a proposal, for which safety and equivocation must be argued anew. As a hint it needs no argument. |

**Why not build ahead.** Rows, streams, outcomes, keys, the manifest and the inbox would each need a second uncommitted layer. Voters would still write, apply and execute after the certificate,
so beside drafts the period would fall by about 4 ms. But each batch would close about 12 ms earlier, and payments that arrive meanwhile would wait for the next one (both estimated).
Selecting at the certificate, before the apply, has the same defect on a smaller scale: 3 ms less per period, 6 ms earlier, and credits within a partition miss a batch.

## Results on one machine

All **measured** on an idle VM of 32 AMD EPYC cores, over loopback, alternately, without an audit. One partition has the whole load, so its serial path is the limit.

```sh
test/measurements/pinned.sh 7 4 capacity --chains 100000 --partitions 1 --state-bytes 1MB --memory-limit 2GiB --clients 4 --rate 50000 --min-rate 50000 \
  --max-rate 50000 --duration 10s --latency-limit 20s --skip-audit --internal-option replica.proposals.draft_min_items=0   # or ahead_min_operations=0
```

| 7 validators of 4 cores, 50,000/s | Whole proposals | Drafts | Drafts, and operations ahead |
|---|---|---|---|
| Median batch, ms | 72.9, 18.8, 14.8 | 16.4, 13.1, 14.1 | 11.1, 8.9, 8.7 |
| From the leader's proposal to a valid batch, ms | 22.0, 7.0, 6.5 | 5.7, 5.3, 5.5 | 2.3, 2.2, 2.2 |
| Settlement p50, ms | 1,184, 80, 65 | 75, 58, 62 | 58, 45, 46 |
| Settlement p99, ms | 4,710, 170, 146 | 196, 146, 121 | 158, 80, 120 |
| CPU time per payment and validator, us | 32, 29, 28 | 32, 29, 29 | 32, 31, 32 |

The first run of whole proposals fell behind, to 41,900/s. Drafts alone mostly wait for the signatures instead, so the two changes need each other.

**With two cores there is no gain at the median.** With 13 validators at 36,000/s, the p50 was 477, 73 and 63 ms before, and 72, 70 and 63 after, and the CPU time rose from 27 to 30 us.
A voter's build and its signatures share those cores, and the leader waits for its own admission checks.

**The cost** is CPU time. A build took about 1.5 us per payment more than decoding and executing (`BenchmarkVoter`), shorter batches are more frequent, and a part that is sent ahead is one more signed message.
`cairn bench voter` gave 30.9 instead of 27.0 us in one pair of runs, on a busy machine at 10,000/s per partition.

## Results on 40 machines

**Measured** at 64ad2619 on 40 VMs of 4 cores with a round trip of 6 to 7 ms, one run each, without an audit. These hosts were slower than the earlier ones.

| | Whole proposals | Drafts, and operations ahead |
|---|---|---|
| 30,000/s: median batch, ms | 31.9 | 27.9 |
| Settlement p50 / p99, ms | 134 / 270 | 119 / 258 |
| CPU time per payment and validator, us | 56 | 57 |
| 80,000/s: median batch, ms | 66.5 | 56.6 |
| From the build's start to a valid batch, ms | 37.0 | 24.4 |
| Settlement p50 / p99, ms | 341 / 1,338 | 310 / 1,005 |
| CPU time per payment and validator, us | 26 | 29 |

Drafts without operations ahead, run later on the same hosts, gained nothing: 140 / 302 ms and 362 / 1,254 ms. At 30,000/s few batches reach the
128 operations of a part, so that difference mostly shows the noise between runs, which is as large as the gain there.

I had estimated a quarter less at 80,000/s, and got 9%. The added CPU time lengthens every other step, and the slowest batches now wait for [their leader's saturated host](shedding-checks.md).
At 100,000/s the network kept up, with a p99 of 3.3 s.

## What failed, and wrong guesses

- **`Build` was not a function of the certified state.** The checkpoint schedule depends on when a node started, so the draft carries the leader's plan. A property test then found a second
  dependency, the inbox's rotation over senders. Parked messages are rare, so a partition with any sends whole proposals.
- The first version drew the header's nonce inside the build, after the draft had left. Every rebuild failed, and every simulator seed still passed, because the fallback works.
  Hence `cairn_failed_rebuilds_total`, and tests in which no node serves batches.
- The simulator's Byzantine leaders sent 2 drafts in 40 seeds, because they lose their term with its first batch, which has none. They now draft that one too: 76 in 60 seeds.
- A header that arrived after its batch had been fetched crashed the voter. A review found it, and no simulator seed had.
- A draft could take one operation 8,192 times. With a payroll of 330 KB that kept a voter busy for 0.7 s (measured in that review). Each now counts once.
- I expected equal CPU time, since a voter no longer decodes and hashes a received body. A build chooses each block before it executes that, and sorts and encodes.

## The other steps of a payment

| Step, and its time at 80,000/s | Option | Verdict |
|---|---|---|
| The first seconds of a load: p99 of 1,299, 972 and 735 ms | A client's flush interval followed the average of 32 results, from 0. So each early payment was a message to its node and another to the leader. The oldest wait now stands in. | Built. With 7 validators at 45,000/s over loopback, the first second's p50 was 199, 92 and 73 ms before, and 85, 67 and 72 after (**measured**). The ranges overlap. On 40 VMs at 70,000/s, the first second still had a p99 of 1.4 to 1.5 s, so this was not the main cause. |
| Delivery, 14 ms | Deliver from the execution as soon as the certificate arrives, which saves about 6 ms (estimated) | Not built. A destination could then certify what no log of the source has a certificate for, which [the cut check](cut-check.md) would have to accept. |
| Admission, 29 ms | The leader checks forwarded signatures during its build, which saves about 4 ms (estimated) | Not built. A faulty entry node could then spoil builds. |
| | Entry nodes forward together with their votes | Not built. It saves about 60 of a leader's 400 messages per batch (estimated), and delays the clients of slow nodes, which set the p99. |
