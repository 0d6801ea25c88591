# The promise check for protocol version 2

A model that wrote none of the product repeated [the promise check](promise-check.md) on real processes on loopback. All figures are
measured. Several networks ran at a time on the same 12 cores of a shared machine. **Two product faults were open at 7aca628.**

## Promises

| Promise | Source | Check |
|---|---|---|
| P1 to P5, F1 to F3, the fault model, one outcome per ID, conservation, retention, receipts, statements, events | guarantees.md | As in the earlier check |
| A node without a batch for 4 s is not ready and serves no state of its own | guarantees.md | New: 6 s after a cut, and after a disk hangs |
| P5 holds per address, also for forwarded reads | guarantees.md | New: a read from each address every 20 ms through all faults |
| A clock step does not become certified time | CHANGELOG.md | New: a quorum steps by a year, and batches must continue |
| No credit is reported for an unsent leg | api.md | New: one query to each node |
| Damaged logs and stores lose nothing | disk.md | New: one bit in each segment, then in each table, of a validator; the audit; three scripts |
| An upgrade from 444d282 loses nothing | upgrade.md | `-promises.previous`: one complete history across both builds and the switch to version 2 |
| An archive in the wrong role keeps its history | disk.md | Two scripts |
| `--can-wipe` approves no loss of the last copy | CHANGELOG.md | Two scripts |
| A hung disk bounds memory and allows SIGTERM | disk.md | Two scripts |
| A second process with one key does not vote; a private key is no governance key; the audit survives a key rotation; a stopped chain halts no partition | CHANGELOG.md | One script each |

Not checked here: credentials and TLS, client budgets, quotas, the privacy of receipts, key and CSV validation, forged attestations and other
Byzantine members, resume and lost-disk statements, pruning with two archives, damage to an archive, `allow_stale`, cursors of another network,
alerts, the benchmark's checks, failover times and loss of unsynced writes. Seeds 10101 to 10105 each drew a network with one archive.
The damaged-file faults do not require that the node reports the damage before the run ends.

The new checks need `-promises.extended` and follow the seeded faults, so no seed's schedule changed. One control run changed their inputs, not the
product, and each failed: no cut and no disk latency (both stale checks, twice), reads across several nodes (76 backward reads), a query for a payment
that was sent (all 5 nodes), and a restart with the stepped clocks (certified time).

With `-promises.previous`, 444d282 now creates the network and runs its own load generator, because this build's client needs attestations.
That load ends before the upgrade; `test/upgrade` covers undelivered payments. The old build skips the three faults that name a chain.

## Runs of `test/promises`

| Commit | Seed | Nodes and flags | Operations | Result |
|---|---|---|---|---|
| 515f4ab | 10101 | 15, 24 faults | 34,464 | Passed |
| 7aca628 | 10102 | 5, 24 faults, extended | 47,089 | Passed |
| 7aca628 | 10103 | 9, 24 faults, extended | 46,557 | Passed |
| 7aca628 | 10105 | 6, 24 faults, extended | 49,678 | Passed |
| 7aca628 | 10104 | 9, 13 faults per build, previous | | Error in the test after 2 s: 444d282 refuses a fault's chain ID as a string |
| 7aca628 | 10104 | The same, with the test corrected | 28,001 | **Failed**: finding 2. The test also wrongly expected events for the 1220 payments that the old build had relayed before any subscription. |
| 2ffae27 | 10106 | 5 faults per build, previous, with the event check corrected | | Passed |

## Reproduction scripts

| Script | 515f4ab | 7aca628 |
|---|---|---|
| `archive_directory_pruned`, `archive_setting_lost`, `clone_not_refused`, `closed_segment_corruption`, `concurrent_wipes_lose_payment`, `log_queue_memory`, `replay_corruption_deletes_history`, `truncated_table` | Passed | Passed |
| `blocked_disk` | **Failed**: an old balance, before the fix for stale reads | Passed |
| `audit_fails_after_key_rotation` | **Failed** | **Failed**, and so did a copy that kept the history: finding 1 |
| `governance_lockout` | Its set-up loops on the new key prefix; stopped | Passed, in a copy whose set-up skips the prefix |
| `locked_batch`, 25 trials with an absent validator | No stall | No stall |

## Findings

1. **The audit still reports a false `monotonic_reads` violation after a key rotation.** Payment results name a validator without its key. The audit
   leaves them out only if the history shows two keys for that name, but the load generator reads only from the keys that it knew at its start.
   All 389 reads of `beta` had the old key and at most batch 75, and were compared with batch 160 under the same name.
2. **A retry within `outcome_retention` did not return the first outcome.** A payment to an unopened chain was `refunded`. Its retry at an age of 11.2 s, of 15 s,
   returned `sent` with `ErrOutcomeUnknown` after 43 ms, with two minutes of its context left. All nodes had been killed 4 s earlier, and two of four
   validators had had full disks for 1 s. It occurred once, and the audit passed. The cause is not established. A guess: a credit query fails with
   `OUTCOME_UNKNOWN` while no reachable node has the blocks, and the client treats that temporary state as final.

## A receipt lookup on an idle network

The repeat with seed 10104 failed after its faults, on a drained network: "partition 3 is at batch 1167, below the requested minimum
height 1168". A node that forwards a read to another validator asks for the batch after the highest that a quorum reports. An idle
partition certifies that batch a little over 1 s after the last, and the read waited exactly 1 s. `TestReadWaitsForTheNextBatchOfAnIdlePartition`
gave the same message on its first run. The wait now derives from `consensus.MaxIdle`. A search for a block also returns one that it finds
without waiting, because no later height can change it. The answer was retryable and never wrong.
