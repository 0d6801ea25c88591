# Proposals that carry only inputs: built and removed

The code is commit 2dc615a, "Experiment: send only the inputs of a proposal", which the next commit reverts. This entry describes that code.

## Problem

A proposal has 344 bytes per payment (**measured**, below). Most of them are hashes, outgoing messages and acks that every voter computes anyway,
or messages that the evidence repeats. The internal option `replica.proposals.inputs_only` leaves them out. It is off by default.

## Design

A fresh proposal of round 0 carries the operations, indexes into the evidence, the chains to checkpoint, and the acks that are emitted again
(`protocol/inputs.go`). A voter executes those once, completes the blocks in place, and compares the body hash and every root (`ledger/rebuild.go`).
It then logs and serves the full body as before. No certified byte and no vote changes, and with the option off no message does.

| Case | What happens |
|---|---|
| The rebuild fails: wrong inputs, or a chain that is not running | No verdict. The voter requests the body from the leader, and validates it with the evidence that it has. |
| The leader withholds that body | A lock's holders or a certificate's supply it. Otherwise the round times out. |
| The certificate precedes the rebuild | The node rebuilds without voting (`replica/rebuild.go`). |
| The ledger is restoring, replaying or more than 8 batches behind | The node fetches batches. |
| A later round, an epoch switch, or any member reports an unavailable chain | The leader sends the full body. |

A matching hash is not enough: a Byzantine leader could commit to a body that rebuilds but that `DecodeBody` refuses, such as one with an ack twice.
Every later reader of the log would halt. So a rebuild repeats those checks. It also stops at the body size limit, since events multiply an input by 64.

| Option | Verdict |
|---|---|
| Voters call `Build` | Not built. It skips inputs that do not apply, needs the owner keys, has a rule for leaders only, and hashes each block twice. |
| Send the consumed messages | Not built. An index takes 2 bytes instead of about 35 (estimated), and the voter needs no map of the evidence. The leader builds that map instead. |
| Attach only the blocks of stopped chains | Not built. Full bodies while a chain is reported need no third encoding. One member can thereby cancel the gain, as it can for split checks. |
| Fetch whenever the certificate comes first | Not built. Up to 13 of 40 members would ask the leader for every body. |

## Measurements

All **measured**, on 10 cores of a shared machine whose load average was between 10 and 140. Times are in the order of the runs.

`cairn bench record` and `cairn bench voter`: 40 members, 6 partitions, 250,000 chains, 30,000 payments/s, one recording for each side, 20 s after 35 s of warm-up.

| Per payment | Full bodies | Inputs |
|---|---|---|
| Body or inputs, bytes | 289 | 97 |
| Evidence, bytes | 53 | 53 |
| Whole proposal, bytes | 344 | 152 |
| Voter's CPU time, us | 45.9, 49.8, 48.4 | 44.4, 46.7, 42.1 |
| The same, in three earlier runs with no counterpart | | 49.1, 52.2, 49.7 |
| Share of the profile in decoding, evidence, encoding and hashing the body | 4.7% | about 5.3% |

A port conflict made the order off, on, off, off, on, on.

Seven real validators, 2 partitions, 25,000 chains, 40 ms batches, 10,000 payments/s for 15 s, strictly alternating, without an audit:

| | Full bodies | Inputs |
|---|---|---|
| Consensus bytes per payment and voter | 310, 311, 311 | 142, 142, 142 |
| CPU time per payment and validator, us | 50.5, 51.1, 50.5 | 51.3, 45.0, 47.1 |
| p50, ms | 84, 84, 97 | 84, 80, 90 |
| p99, ms | 110, 107, 151 | 108, 107, 119 |
| Rebuilds before the certificate; after it; failed | | 13,519; 5; 0 |

The bytes fall by 55%. The means of the CPU time fall by 6 to 8%, but the ranges overlap and the profiles show no cause for that much, so it is not an established gain.
At 5 ms per MB received (taken from the 40 machines), 192 bytes are 1 us per payment on a voter, and a leader sends 56% less (**estimated**).

## On 40 machines

**Measured** on one set of 40 VMs of 4 cores, on new networks with 6 partitions and 40 clients. The runs were not audited, and the variant with the option ran once.

| | 30,000/s: CPU per payment, us | p50 / p99, ms | 60,000/s offered for 15 s: CPU, us | Settled per second |
|---|---|---|---|---|
| Whole bodies (e64d3de) | 63.2, 63.0, 61.6, 62.4 | 246 / 2,035, 198 / 560, 221 / 675, 226 / 902 | 44.5 | 50,300 |
| Only inputs | 64.1 | 224 / 672 | 42.0 | 52,100 |

Nothing changed at 30,000/s, and the gain of 3 to 6% under overload is within the noise of one run. At these rates the relay tree already spreads the
leader's bytes, and CPU time is the limit. That does not pay for a second way to obtain a body, with its fallbacks, so we removed it. It is worth another
measurement once capacity approaches 100,000/s, or on links below 1 Gbit/s.

## What failed, and wrong guesses

- The plan was 285 to 130 bytes. The evidence alone is 53, a third of what remains.
- Skipping the decoding of blocks was expected to save CPU time. Encoding them costs as much.
- With inputs, about 86% of the execution tasks' time was on the calling goroutine, against 67%. That could add 0.5 ms to a batch of 200 payments
  (estimated). The cause is not known, and may be a difference between the two recordings.
- Two recordings with full bodies could not be replayed; the first was also tried with the previous binary, and failed alike. Each had a proposal 2 to 3 ms before
  one of the replay's barriers (`maxPartitionSkew`), presumably with its source's certificate behind it. Moving `launched_at` by 13 ms made the first replay. The benchmark is not fixed.

## Missing for production

- Timing on separate machines. The tree starts at 160 KB on the wire, which is now about 1,050 payments instead of 465. Its threshold and `ForwarderWait` were not tuned.
- A restoring node cannot log live batches from their proposals, so it fetches them all. That was not timed with 30 joiners or between regions.
- A binary without this change refuses the flag, and nothing negotiates it.
- A voter whose vote is needed, and that has just requested the proposal itself, hits the leader's rate limit for bodies. It waits one retransmit interval.
- A Byzantine leader can delay a batch by up to one more round timeout, by sending wrong inputs and answering late.
- `test/scenarios` passed once with the default switched on, but does not run so routinely. The Spin model and the random schedules of `consensus` do not cover the option. `DecodeInputs` has no fuzzer.
- Operations do not ride on the lock and the certificate. Evidence that the voter's own validator already holds is still sent.
