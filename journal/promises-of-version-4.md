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
| No node denies a chain, record, block or payment that its validator has shown. | guarantees | Record `denials` |
| No answer is below `min_batch_height` or from another validator. A stale one needs `allow_stale`, and is marked. | api | Record `reads` |
| `WatchChain`, `WatchChains` and `StreamBatches` skip nothing, and a token resumes them on any node. | api | Record `watches`, `certificates`. Each stream changes its node every 0 to 6 s. |
| `GetPayment`, credit queries, `GetBlock`, statements and searches by reference agree with the blocks. | api, statements | Record `lookups` |
| With a quorum, payments settle and every node becomes ready by itself, also after a restart of all. | guarantees | Record `progress`: within 120 s after each fault |
| A restored validator lists every undelivered message, and an outbox has no other. | guarantees | Record `outboxes`, while delivery is held across a wipe of every validator |
| Listings of records and the events of statements agree with the blocks. Restores keep the records of genesis. | api, statements | Record `records`, `events` |
| Each reason has its documented effect. An outcome stays for its retention, and a stale node denies no chain. | api | Record `errors` |
| A congested chain gets new payments refused, loses no message, and blocks no other chain. | api | `congest_chain` sends payrolls to a stopped chain until `BACKPRESSURE`, and wipes a validator meanwhile. |
| A rollback of every validator beside current archives needs no governance, and a resume statement after a wipe of all keeps the archives' batches. | guarantees | `roll_back_all` and `wipe_all_and_resume`, at an instant at which the archives have every batch |
| Receipts verify offline. Closings have the balances and restrictions of their time, and a continued one equals one from genesis. `archive verify` passes. | payments, closing | Record `reports`, after the faults |
| Committee changes and moves of partitions lose nothing. | committee | Every record check, with `replace_validator` and `reshard` |
| The upgrade to version 4 keeps balances, records, blocks, cursors and retries, also if nodes fail during it. | upgrade | Every record check with `--upgrade`, which starts a fault within a second of the change |

## Not covered by the record

| Promises | Their tests |
|---|---|
| Byzantine members, leader terms and clock steps | The simulator |
| The Go client's verification and failover, and `SubmitStream` | `test/promises`, `test/answers`, `test/clientapi` |
| The preimages of state hashes and accumulators | The audit, which ends each recorded run |
| Recoveries that discard batches, and rebuilds from a history store | `test/archive`, `test/operations`, `test/promises` |
| Access control, quotas and rate limits | `test/access`, `test/clientapi`, the simulator |
| Data of earlier releases | `test/upgrade` |
| Unsynced writes: a killed process keeps its page cache | The simulator, and the power loss below |

## The checker

The checker of version 3 was one script of 2,800 lines that needed four packages. Its model had channels and no account rules, so it was written anew, in
files that need only `cryptography`. Its TCP proxies were not ported: links are cut, and never slow.

A second model compared this list with the manual at 896094bf, and added the six rows from outboxes to receipts. It also found that the load had about six operations per batch,
below the 16 at which voters split their signature checks, so the load now has bursts of 120 transfers.

## Runs

All figures are measured, on one busy machine of 32 cores with the data in memory. A full run injects each fault once, takes 90 to 240 s, and records 19,000 to 82,000 submissions and 12,000 to 28,000 reads.
*Small* has 4 validators, *sharded* 4 of two nodes, and *seven* 7 with two faults at once. Each has two archives.

| Commit | Seeds | Networks and options | Result |
|---|---|---|---|
| 74463205 | 1 (twice), 101 to 103 | The checker's first runs | Failed by its own errors: absent JSON fields, the legs of a repeated payment, the admin chain in a listing, and a controller key without its proof |
| 74463205 | 104 to 109 | Each topology, with and without the upgrade | Passed |
| 74463205 | 201 to 220 | The upgrade during each of 20 faults | Passed |
| 124f452b | 110, 112 | Sharded and seven, 46 faults each | Failed, because version 4's `previous_hash` had just become 8 bytes. The same records pass with the documented rule. |
| 124f452b | 111, 113 | 2.5 times the rate; sharded with the upgrade | Passed |
| ce5764ca | 120, 122 to 125 | Pruning, with slow restores, 160 MiB of memory, batches of 5 ms or the default checkpoint interval | Passed |
| ce5764ca | 121 | Sharded with the upgrade and slow restores | **Violation of P3**, below |
| ce5764ca | 1 to 3 | Only the new fault `stop_after_rejoin` | The same violation, each time |
| 7d8c8527 | 130, 132 | Two history stores with a cache of 1 MB; ten validators | The same violation, and no other |
| 7d8c8527 | 131, 133 | Sharded: 20 pauses, cuts and slow disks; 42 mass wipes, restarts and changes of nodes | Passed |
| c0f75e83 | 140 to 145 | Each topology, after the fix; two with the upgrade | Passed |
| 48577748 | 150 to 154 | Each topology, with the check of denials; three with the upgrade | Passed |
| 68becb50 | 160 to 162 | Small and sharded; one with the upgrade | Passed |
| 82eaa296 | 170 to 184 | Nine full runs of all topologies, and the upgrade during six more faults | Passed |
| 896094bf | 4101, 4102 | Each topology; the first run of the later checks | Passed |
| 1bebd529 to 000e623f | 4110 to 4115, 4120, 4121, 4130 to 4134, 4140 to 4142 | Eight full runs, of which one each with history stores, slow restores and batches of 10 ms; eight with repeated rollbacks of all, resume statements or congestion | Passed |
| 2e3dfeac | 4150, 4151 | Sharded at a higher rate; seven with the upgrade | Passed |
| c1389591 | 4201 (three runs), 4202, 4203 | `make record`; 18 mass faults at twice the rate; the upgrade with slow restores | Passed |
| 8f0f9e07 | 5101 (three runs) | `make record` | Small and sharded passed. Seven with the upgrade **failed**: [a node panicked](#the-panic). Every answer in its record was correct. |

### The violation

A `StreamBatches` call that arrives during a restore gets verified batches from other validators, and did so for its whole life. The node checked for a stop only at the start.
So it kept sending a chain's blocks after it had become ready and a failed write had stopped that chain. The blocks were correct. It took a stream that spanned two consecutive faults on one
validator, once in 36 runs. `stop_after_rejoin` makes it certain, and is in the ordinary test. Commit 915751aa checks each relayed batch.

### The panic

Under `corrupt_read`, a validator ended with Pebble's `unknown key schema ""`. The store's tables are row-based, and their footer has no checksum, so one bit turns their version 4 into the columnar version 5.
Changing that bit reproduced the panic. The altered byte of the run itself (`SEED=5101`) was not recorded. The store and its scrub now report a footer with version 5 as corruption, on the bytes that Pebble reads.
`TestDamagedTableFooterGivesErrCorruptOrCorrectData` flips each bit of a footer. With the fix, the same run passed once, which need not have altered that byte again.

### Can it fail?

`--falsify` alters the record in 40 ways, and requires that the responsible check rejects each. `make mutations MUTATIONS=record_of` compiles nine bugs into the product, and the short test detects each.
Other deliberate bugs were tried once:

| Bug | Result |
|---|---|
| No hash check of a snapshot piece; reads are served during the replay | Detected only as a node that never becomes ready |
| No signing fence for reads | Not detected, also in an isolated, rolled-back validator. The replica's stage refuses the same reads. |
| A rebuild drops one message of each record | Not detected. The node reports the gap and fetches the message from a peer, so clients lose nothing. |
| A voter lets an arrival pass a parked message | Not detected: no correct leader proposes that. |

A review found that the checker ignored false denials, such as `UNKNOWN_CHAIN` after a bad restore, and passed without evidence. Record `denials` now covers the former, from seed 150 on.
The short test waits until the record has a candidate for every falsification.

## The three failures

Forty VMs of 4 cores, 250,000 chains in 6 partitions, 2 GB of records, commit 64ad2619, and one run each. [The scripts](../test/measurements/failures) ran on one further machine, used the commands and the supervisors' control port, and ended with an audit from state, which passed.

| Failure | Method | Result |
|---|---|---|
| F1 | With delivery held, one chain sends 4,000 payments to 900 chains in 40 blocks, and is checkpointed. Then 26 validators are wiped, and then the other 14. | Ready after 12.4 and 10.0 s. Each had rebuilt 4,000 messages, and none had the sending batches. After the release, without other traffic, each payment was credited once and in order. |
| F2 | At 30,000 payments/s, a file fills one validator's disk for 20 s. The node is restarted 10 s later. | It stopped all its chains, refused 200 of 200 reads, and was ready 5.8 s after the restart. All 2.7 million payments were credited, and every balance matched them. The p99 was 301 ms. |
| Power loss | At 30,000 payments/s, every validator's machine loses its power, and its data directory its unsynced writes. `launched/` was on a disk that keeps them. | All were ready 4.2 s after the last start. All 2.1 million payments were credited, 858,616 of them confirmed before the loss, and every balance matched them. The slowest took 15.9 s. |

F3 is `bench rejoin --joiners 30`, which passed its audit three times at 46b0b3bd. Its figures are in [Performance](../docs/performance.md).
