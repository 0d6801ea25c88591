# The engine of protocol version 4

## Problem

Version 4 had an executor, streams, savepoint files and a rejoin, but no node ran them. `engine/v4` connects them to the replica, and has to
keep P2 and P3 as version 3 does. The libraries differ from version 3 in two ways that matter here. They write nothing between savepoints,
and a row holds only its chain's current version.

## Decisions

None of the rejected options was built, unless the table says so.

| Question | Chosen | Rejected |
|---|---|---|
| A chain that is repaired between the execution and the vote | Execute the whole batch again, and check the signatures of the additional chains. It is rare, and also covers a record that was trusted during a gap. | Executing one block into a finished `Execution`: a second path through the rules |
| Where a repair starts | Where a restart would: the durable savepoint and the log from its `ReplayFrom`. So it needs no state for each chain. | Version 3's position for each chain |
| A batch that the log lacks | Skip it. Parent hashes and the manifest's leaf show whether it mattered. | Tracking which gaps are harmless |
| The last batches of a repair | Those committed during the step are kept in memory. | Version 3 reads them from the log on the event loop. |
| Which checkpoint to fetch | The chain's leaf at the latest savepoint. Peers never store the others, so a busy chain's newest leaf may exist nowhere. | The manifest's current leaf |
| Saving a repaired chain | The repair derives the unfinished record from the blocks and the acks, and checks its root. | Waiting for the next checkpoint: an idle chain would pin the log forever. |
| When replaced pages become garbage | After the savepoint's commit record. A crash then leaks pages. | With the new pages, as first written: after a crash, a restart that omits the chain can later need a page that is still listed as garbage. |
| A leader's body | `Execution.TakeBatch` gives away the builder's slices. | Decoding and hashing it again |
| The record in a checkpoint's proof | Read from the pending or stored savepoint, unless it is empty | 40 more bytes for each row |
| Damage that the scrub finds | Rows, outcomes and refunds are saved again from memory. Records, and a row whose record has had an ack, come from a peer. | |

## Wrong guesses

The replica's 178 tests, run once with a genesis of version 4, and the process tests found these. 26 of the former now run on both versions.

- Admission called the executor's whole check, which validates keys. That is curve arithmetic before any signature has been checked.
- A batch from before the trust root has no epoch record, and did not apply.
- A failed save stopped its chain inside the commit, so the clients of that certified batch got no result. The stop now follows as a write's would.
- A partition writes to the shared store only at its savepoints, so it kept serving after that store had failed. Each commit now checks it.
- The import of genesis wrote through its own savepoint store, which the engine's did not see.
- Every checkpoint of a chain with records queued a comparison of its unchanged map. That took about 0.6 us per payment (one profile on a busy machine),
  half of it in one task of the event loop. Only a changed root is queued now.

## Review

A model that had not written the engine read it against P2 and P3. All figures are measured, in virtual time.

**A repaired chain could stay refused forever.** A repair derives a checkpoint's unfinished record as the latest messages without a known ack, and knows
only the acks in the batches that it replays. That is exact with one partition, which is all that the replica's tests have. With two, a newer message
can have had its ack before the replay starts, while an older one to the other partition has none. The root then differed, and the repair refused the chain
that it had just verified, to fetch the checkpoint. If every validator had failed that save, no peer had it, and no restart helped.
`TestRepairedChainRunsAlthoughNoNodeHasItsRecord` failed with the chain refused on all four validators after 5 minutes.

| Option | Result |
|---|---|
| Keep the chain running, and request a new checkpoint | Chosen. It needs no peer's copy, and the log is released after one more block. No request goes out while the streams have a gap. |
| Search for the subset of messages with the certified root | Not built: the number of subsets grows exponentially with the partitions. |
| Read the acks since the stored checkpoint | Not built: the log does not keep those batches for an idle chain. |

My first test paid both recipients in one block, and passed. A record is ordered by destination, and that order happened to select the right messages.

**The outbox that "never emptied" was no stall.** `TestDeliveryBacklogRefusesPaymentsOnlyWhileItDrains` sets `MaxBatchMessages` to 1. Version 3 rounds that up to a whole delivery,
and drains about 155 messages/s. Version 4 takes exactly one for each batch, and drains 25/s. So its last 1,333 messages took 53 s, and the test waits 30 s.
The same test now also runs on version 4, with a limit of 6.

The other checks found nothing. The random tests were not kept, because they repeat the existing ones at greater length.

| Check | Result |
|---|---|
| 150 seeds of overlapping faults on one node: failed saves, damaged pages and tables, a hung store, crashes, requested checkpoints, no snapshots from peers | Every store was intact, and every balance and record as expected. |
| 300 simulator seeds with 2 or 3 partitions, a sparse load, and mostly failed saves | No violation. Every chain was saved again without a further operation. |
| The second execution of a batch, `isLatestVersion`, the order of fetches and saves, and the lock that a stream message holds | Read only. I found no fault. |

Two delays of P3 remain. Neither lets a node answer or sign from a wrong state, because memory still has the certified one.

- A chain whose save has failed stops only when the store's loop runs the next callback, as after a real write.
- A partition notices that another has failed the shared store at its next commit. Until then it serves reads, and can vote for that one batch.

## CPU time of a voter

The gate is 40% less than 0e0bb7a at 30,000 payments/s. **These runs do not show it, and they do not compare equal loads.**
[A later comparison at equal loads](voter-gate.md) gives 31% less, and the cause of the backlog.
All figures are measured on an otherwise idle machine with 32 AMD EPYC cores: 40 validators, 250,000 chains, seed 42, one recording for each
build, and three alternating replays with `--cpu-profile`.

```sh
cairn bench record --stream stream --seed 42 --protocol-version 4   # 0e0bb7a has no --protocol-version
cairn bench voter --stream stream --cpu-profile voter.pprof
```

The second pair adds `--rate 15000 --state-bytes 200MB --warmup 32s --duration 12s`.

| | 0e0bb7a, 30,000/s | Version 4, 30,000/s | 0e0bb7a, 15,000/s | Version 4, 15,000/s |
|---|---|---|---|---|
| Microseconds per payment | 33.3, 34.6, 32.8 | 28.1, 30.1, 29.9 | 38.7, 39.7, 43.2 | 41.6, 44.6, 48.8 |
| Payments settled per second of the measured period | 48,000 | 31,400 | 24,300 | 13,800 |
| Recorded latency, p50 and p99 | 3.7 s, 17.7 s | 0.6 s, 4.9 s | 3.8 s, 10.7 s | 1.0 s, 3.6 s |
| CPU seconds, median | 48.0 | 28.2 | 11.6 | 7.4 |
| Of that, per payment: batch verification of signatures | 11.8 us | 15.1 us | 14.4 us | 21.9 us |
| Per payment: everything else | 21.5 us | 14.8 us | 25.3 us | 22.7 us |
| Peak memory, median | 3.4 GB | 2.2 GB | 1.9 GB | 1.5 GB |

Version 4 needs 10% less per payment in the first pair, and 12% more in the second. But all four recordings had a backlog. Those of 0e0bb7a were
draining it at 1.6 times the offered rate, in larger batches, which are cheaper per payment. The divisor also counts the payments that clients saw
settle in the period, which with seconds of latency need not be those that the voter executed. The fall in CPU seconds is no evidence either,
for the same reason. I had guessed that half of the rate would avoid the backlog. It did not.

Where version 4's time goes in the first pair, as the median of each row over the three profiles:

| Work | Microseconds per payment |
|---|---|
| Batch verification of signatures, of which votes are about 2.2 | 15.1 |
| Decoding and hashing the body | 0.7 |
| Execution and evidence | 3.0 |
| Commit, with the encoding of checkpoints | 1.4 |
| Writing, merging and collecting savepoints | 0.3 |
| The rest: log, transport, admission, API, runtime | 9.4 |

So execution and saves take 5.4 us, against a goal of 7. If they took nothing, a payment would still cost 24.5 us. Signatures are half of the total.

## Open

- The gate is [missed by 4.5 us per payment](voter-gate.md#result).
- Storage: see [known issues](../docs/known-issues.md).
- A read of a chain counts its undelivered messages one by one. Admission stops at 257.
