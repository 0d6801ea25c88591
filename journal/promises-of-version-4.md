# The promises of version 4, and their independent check

The list comes from the project's brief and from the manual at 74463205. Its author, a model, had written none of the product's code, and wrote
[the checker](../test/record) from the manual and the `.proto` files. Only the derivation of a test network's owner keys came from the source.
"Record" means a check in `test/record/checks.py`. The last table has the promises that this check does not cover.

## The brief

| Promise | Checked by |
|---|---|
| P1. A certified message reaches its recipient exactly once and in its sender's order, even if every holder was restored. | Record `delivery`: for each pair of chains, the consumed messages equal the sent ones, after the load has ended. `wipe_all_in_turn` restores every holder. |
| P2. A restored validator has the state hashes of a replay. It refuses a snapshot that disagrees with its certificate. | Record `reads`: every answer has the certified state hash and the model's state. `corrupt_snapshots` alters 30% or all of the served data. |
| P3. After a failed write, the chain refuses all requests until a restart, and signs no conflicting block. | Record `fail_stop`: no answer and no vote from the reported stop until the restart, also after the cause has ended. Record `progress`: no node counts a conflicting vote. |
| P4. Pending messages never prevent a checkpoint. | `wipe_all_in_turn` requires `chain checkpoint --all` to succeed while delivery is held. |
| P5. Reads never go backward from an acknowledged height. | Record `monotonic_reads`, for each validator across its nodes. Results, credits, lookups and streams count as acknowledgements. |
| F1. 4,000 undelivered payments to 900 chains survive a wipe of every validator. | Its own script on a deployed network, [below](#the-three-failures) |
| F2. A disk fills under load. | The same, with a real `ENOSPC`; `fill_disk`, `fail_writes` and `fail_file_system` in the record |
| F3. Thirty of 40 validators rejoin at once, while relays have pending events. | `bench rejoin --joiners 30`; `wipe_beyond_f` in the record, with one wipe fewer than a quorum |

## The manual

| Promise | Page | Checked by |
|---|---|---|
| One block is certified at each height, by a quorum, and certified time never decreases. | guarantees | Record `certificates`: header hashes, parents and Ed25519 votes of batches from random nodes |
| Balances and payments in flight equal the supply. | guarantees | Record `delivery`, and the audit |
| An ID executes at most once, within its lifetime. A retry on any node returns the first outcome, and other fields are a conflict. | api | Record `execution`, `results`, `refusals`. Operations go to two nodes at once, and again for up to six lifetimes. |
| `SENT`, `CREDITED`, `DECLINED`, `REFUNDED` and `PARTIALLY_REFUNDED` are certified, leg by leg. | api | Record `results`, `lookups` |
| `FINAL` never executes, and `NOT_APPLIED` had no effect. | api | Record `refusals`, with IDs at the edge of expiry |
| A refusal that depends on state reflects every earlier certified batch. | api | Record `refusals`: no unknown chain, recipient or hold, and no refused retry, after any client had the result |
| Only the owner, registrar, controller or resolver of that moment can sign. | guarantees | Record `execution`, with forgeries and with old and new keys around each change |
| A freeze stops the owner and captures, and not credits. | guarantees | Record `execution` |
| A recovery takes effect exactly after its delay. The owner can cancel it until then, unless frozen. | guarantees | Record `execution`, `reads`, with payments and cancellations within 0.1 s of the deadline |
| A closed chain is swept, refunds credits, keeps refunds and never reopens. | guarantees | Record `execution` |
| A hold ends exactly once. Nothing else spends its money, and a capture pays at most its legs. | guarantees | Record `execution`, with up to three resolutions at one instant. Record `refusals`: `HOLD_NOT_OPEN` only after its end. |
| One operation is applied for each idempotency key and lifetime. Later ones name it, and a declined one leaves the key free. | guarantees | Record `execution`, `results`, with lifetimes from 1 ms to 1 h |
| `GetBalances`, `GetChain`, `GetChains`, `ListChains` and `GetRecord` show the state at their position, with holds and recoveries at its time. | api | Record `reads` |
| No answer is below `min_batch_height` or from another validator. A stale one needs `allow_stale`, and is marked. | api | Record `reads` |
| `WatchChain`, `WatchChains` and `StreamBatches` skip nothing, and a token resumes them on any node. | api | Record `watches`, `certificates`. Each stream changes its node every 0 to 6 s. |
| `GetPayment`, credit queries, `GetBlock`, statements and searches by reference agree with the blocks. | api, statements | Record `lookups` |
| With a quorum, payments settle and every node becomes ready by itself, also after a restart of all. | guarantees | Record `progress`: within 120 s after each fault |
| Committee changes and moves of partitions lose nothing. | committee | Every record check, with `replace_validator` and `reshard` |
| The upgrade to version 4 keeps balances, records, blocks, cursors and retries, also if nodes fail during it. | upgrade | Every record check with `--upgrade`, which starts a fault within a second of the change |

## Not covered by the record

| Promises | Their tests |
|---|---|
| Byzantine members, leader terms and clock steps | The simulator |
| The Go client's verification and failover, `SubmitStream`, and receipts | `test/promises`, `test/answers`, `test/clientapi` |
| The preimages of state hashes and accumulators | The audit, which ends each recorded run |
| History stores, disaster recovery and resume statements | `test/archive`, `test/operations`, `test/promises` |
| Access control, quotas, rate limits and congestion | `test/access`, `test/clientapi`, the simulator |
| Data of earlier releases | `test/upgrade` |
| Unsynced writes: a killed process keeps its page cache | The simulator, and the power loss below |

## The checker

The checker of version 3 was one script of 2,800 lines that needed four packages. Its model had channels and no account rules, so it was written anew, in
ten files that need only `cryptography`. Its TCP proxies were not ported: links are cut, and never slow.

## Runs
