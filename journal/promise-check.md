# The promise check

`test/promises` and `internal/audit` were written from the requirements, the docs, the client API and the file formats.
The author read the client and parts of the API server, and did not read `chain`, `worker`, `consensus`, `replica` or `delivery`.

## Promises and how the record is checked

Names in code font are checks of `cairn audit`.

| Promise | Source | Check |
|---|---|---|
| A sent message is consumed exactly once, in its sender's order | P1 | `exactly_once`, `order`; nothing is in flight at the end |
| The same after every validator was restored | P1, F1 | Delivery is held while each validator is wiped in turn; `outboxes` |
| A restored validator has the hashes of a genesis replay | P2 | `equal_hashes` on every node and the archive, and on a read from each every 20 ms |
| A chain with a bad snapshot is refused, unsigned, and recovers | P2 | Every source corrupts a relay's snapshot; `fail_stop` |
| A failed write stops its chains until a restart, and the process stays up | P3, F2 | Full disk, EIO, short writes, failed syncs and failed saves; a read after the cause has ended; `fail_stop` |
| No conflicting votes, and one block per height | P3 | `conflicting_votes`, `order`, `equal_hashes` |
| Pending messages never prevent a checkpoint | P4 | A checkpoint with unfinished messages while delivery is held |
| Reads never go below an acknowledged height, also after a wipe or rollback | P5 | `monotonic_reads`, against earlier reads and payment results |
| A mass wipe loses no confirmed payment and needs no operator | F3 | One less than a quorum is wiped at once; `client_results` |
| Any number of crashes loses nothing | Fault model | All processes are killed at once, also during a recovery |
| A quorum makes progress | Fault model | After all faults, a relayed payment settles with f validators killed |
| Balances plus payments in flight equal the supply at any time | guarantees.md, statements.md | `conservation`, under load and at the end; `--at` equals an earlier audit |
| An ID executes once; a retry returns the first outcome; other fields conflict | guarantees.md | Two clients submit each ID at once, and again up to 30 s later, unchanged and changed |
| Declined and expired are final; a rejected attempt had no effect | api.md, payments.md | `client_results` |
| Outcomes stay for `outcome_retention` | guarantees.md | No younger ID is answered as unknown |
| A payment to an unopened chain is refunded, also through a relay | api.md | `client_results`, with balances compared against the complete history |
| Subscribers get each event once and in order; a cursor skips nothing on any node | api.md | Two chains are watched through all faults. Without an archive, only a lower bound on the count is checked. |
| The client retries until its context ends | api.md | Every payment has a final result, or a dropped outcome |
| The archive holds all history | guarantees.md | The audit replays every batch from genesis |

Not covered by `test/promises`: Byzantine members, clock skew and loss of unsynced writes (the simulator has them); wiping a whole
quorum, which rests on the durability margin; lost-disk statements, loss of every disk, duplicate keys and committee changes;
receipts, statements, multi-leg transfers and request limits; every figure for speed or size. The runs used one machine
and at most 7 validators.

## First runs (measured, on a shared 32-core machine with a load average of 60 to 230)

| Seeds | Flags | Result |
|---|---|---|
| 1, 101, 102 | default: 12 faults | 102 failed |
| 201 to 209 | `-promises.faults 36` | 8 of 9 failed |
| 102, 201, 203, 208, after the fix | `-promises.faults 36` | Passed |
| 301 to 304 | `-promises.duration 20s -promises.rate 1000` | Passed; 1.07 million payments |
| 401 to 403 | `-promises.faults 24` | Passed |
| 1, limited to 2 cores | default | Passed in 60 s |

All nine failures had one cause. If the nodes died between a result and the fetch of its proof, the verifying client
returned `unknown` at once, with two minutes of its context left. No answer was wrong. Verification now retries until the
context ends. The audit found no violation in any run.

## The final check

A model that wrote none of the product repeated the check against the final docs. All figures below are measured.

### Added promises

| Promise | Source | Check |
|---|---|---|
| A power loss loses nothing that was confirmed | recovery.md | Unsynced writes are dropped on one validator, on all, and on the archive |
| A receipt verifies offline and proves the outcome | payments.md | A sample of each status, with and without a relay, against the history |
| A statement omits no row | statements.md | For three chains, the received IDs equal the history's and the closing balance equals the audit's |
| Every leg of a transfer arrives once | payments.md | Two-leg transfers in cycles with no net effect; `conservation`, `client_results` |
| Payments continue through an epoch change | committee.md | The registrar key is rotated every 35 s during the faults |
| The archive re-executes from genesis | archives.md | `cairn archive verify` after its power losses and a full disk |
| Clients leave a node that admits no operations | runbook.md | 24 payments with one of 4 validators over its heap limit. **Failed**; see the findings. |
| A process repairs its store three times, then stops | disk.md | One local probe |
| An archive rebuilds a deleted history index, and `prune` refuses it | api.md, disk.md | One local probe |
| Oversized requests, unknown fields and an unreached `min_batch_height` are refused | api.md | One local probe |

### One machine

`go test ./test/promises -promises.seed SEED -promises.faults 24`. Each seed ran once, and all passed.

| Commit | Seeds |
|---|---|
| aba46e8 | 7101 |
| 3177a73 | 7102 to 7105 |
| b39972e | 7106 to 7109 |
| 074bf3d | 7301 to 7303; 7302 with `-promises.rate 3000` |

### Separate machines

Twelve virtual machines ran 10 validators (3 cores each), an archive (4) and the clients (6). Ten is enough members for
split signature checks. The network had 4 partitions, 20,000 chains and 100 MB of records, with checkpoints every 5 s,
a time to live of 10 s and an outcome retention of 30 s. The clients were those of `test/promises` at 3,000 payments/s,
plus the two-leg cycles. The audit ran from genesis with `--complete-history` and all 11 nodes' traces. The scripts
that drove the machines are not in the repository.

Each run had 130 s of random faults, about 3 s apart, and then 100 s of fixed ones:

1. A validator's file system is filled. It must still refuse reads 2 s after space is freed.
2. Three validators are cut off from the other nodes but not from clients, and are then rolled back.
3. The validators are partitioned 6 to 4, so neither side has a quorum.
4. A validator is wiped, and every node loses power a second later.
5. All validators lose power, and 6 return with empty disks.
6. The archive's file system is filled.

| | Run 1 | Run 2 |
|---|---|---|
| Commit | 8c79e44 | c8948e5 |
| Seed | 7201 | 7401 |
| Random power losses: one validator, all, the archive | 1, 4, 3 | 2, 1, 2 |
| Random pauses, partitions, wipes, rollbacks | 5, 2, 2, 6 | 4, 8 (5 one-way), 1, 2 |
| Epoch changes | 6 | 6 |
| Operations; consumed messages | 704,662; 1,130,834 | 710,948; 1,140,682 |
| Client reads; traced votes | 88,349; 385,904 | 93,261; 386,105 |
| Audit checks passed; payments in flight | 9 of 9; 0 | 9 of 9; 0 |
| Receipts that agree | 144 of 144 | 144 of 144 |
| Statements, events, `archive verify` | Passed | Passed |
| Most whole seconds without any credit | 3 | 3 |
| Retries answered `outcome_unknown` | 131 | 152 |

Run 2 includes 654713a, a delivery fix that run 1 lacks.
Each `outcome_unknown` answered a repeat of an ID that was older than the retention and already had a final result. They
coincide, to 10 s, with the periods in which the only archive was down, restarting or partitioned.

### Findings

| Finding | Result |
|---|---|
| A validator that was short of memory answered `OVERLOADED`, and its clients stayed with it: 8 of 24 payments failed after 10 s while three validators were healthy. | Fixed in ea24373. Then 0 of 24 failed. |
| With one of 4 validators dead, each further outage of another, 3 s after the last, tends to pause the network longer. Six store repairs took 2, 4, 13, 7, 29 and 33 s, and five restarts 2, 3, 7, 10 and 9 s. | Not fixed. No promise is broken. The probable cause, from reading `consensus/timer.go`, is that the round timeout grows in each outage and decays slowly. |
| An earlier fault run by another model stalled for 30 to 41 s after a power loss of all validators. | Locally, a restart of 7 validators takes 0.9 to 1.4 s, and 31.4 s if one stays down, which is the long fence grace. recovery.md now says so. That run's script had probably lost an unsynced parent of one data directory. This is inferred, because the node logs were not kept. |

### Not covered

- Left to the simulator and the other process tests: Byzantine members, clock skew, corrupt snapshots on separate machines, 30 of 40
  wiped, lost-disk statements, loss of every disk, duplicate keys and changes of members.
- Validators with several nodes ran only on one machine. The power loss tears no 4 KiB block. No figure for speed or size was checked.
- The three local probes have no test in the repository.
- Neither a test nor this check reaches the report "batch N is certified, but no reachable peer has it".

## The check after the work on packed chains, backlogs and replay

A model that wrote none of that work reviewed the commits from 2553d8b to c8e1e76, and repeated the check. It read the
code, unlike the authors above. It wrote one fix, 7d271d4. All figures are measured, on 5 cores of a shared machine with a load average of 30 to 130.

### Added promises

| Promise | Source | Check |
|---|---|---|
| A backlog drains once and in order, from the log or from checkpoints, also after restores | backlogs.md | Delivery is held for 15 s while six of ten validators are wiped; 400 random schedules of the delivery fixture, with stopped senders and recipients |
| A node's work does not grow with its backlog, and overload affects only liveness | backlogs.md | `test/promises` above the machine's capacity; a burst whose history is audited. **Failed**; see the findings. |
| A short outage refuses nothing, and one peer cannot displace another's votes | backlogs.md | Only the author's tests in `replica` |
| Reads outside the loop keep P3 and P5 | guarantees.md | `monotonic_reads` and `fail_stop`, once with the race detector in every node |
| `cairn drop` refuses unless a quorum and the archives hold the partition | committee.md | Review; `TestMovedPartitionIsDroppedOnlyWhileOtherCopiesExist` |
| Only a test network has a control port, and a request names no command, path or address | deployment.md | Review; the tests in `deploy` |
| A node verifies each certificate that it returns | api.md | Review; `TestCertificateWithInvalidVotesIsLeftToAnotherNode` |
| The log of a stopped chain is kept, and a restart on a full disk prunes it | disk.md | Only the author's test in `test/scenarios` |
| A starting node waits for the archives of its current nodes file | archives.md | Only the author's test in `replica` |
| An old disk catches up from a later trust root | committee.md | Only the author's test in `test/operations` |

The three local probes above, and the report of a certified batch that no peer has, now have tests.

### Runs on one machine

| Commit | Seed and flags of `test/promises` | Result |
|---|---|---|
| 1d7c3cd | 8101 to 8104, 24 faults | Passed |
| 7a7b563 | 8105, 12 faults, `-race` | **Failed**: two validators were still fenced after 2 minutes, at an unchanged height |
| 7a7b563 | 8106, 24 faults, `-promises.rate 4000` | **Failed**: 43,889 sent payments had no final result after 2 minutes. The audit passed. |
| 7a7b563 | 8106 again, for a profile | Ended early: a restarting node found its admin port in use. The cause was not found; other networks ran on the machine. |
| 6afa037 with the change of 7d271d4 | 8105 and 8106, flags unchanged | Passed, with no race report |

The workload and the fault schedule for separate machines also ran on loopback, with 10 validators and an archive at 800
payments/s. That form has no partitions, and SIGKILL replaces the power loss.

| | Run 1 | Run 2 |
|---|---|---|
| Commit; seed | 917dcfa; 8201 | 6025a67; 8202 |
| Operations; traced votes | 177,198; 153,145 | 177,470; 171,168 |
| Audit checks passed; payments in flight | 9 of 9; 0 | 9 of 9; 0 |
| Receipts that agree | 130 of 130 | 140 of 140 |
| Statements, events, `archive verify`; epoch changes | Passed; 5 | Passed; 5 |

In run 2 the archive needed 24 s to become ready after its full disk. The cause was not examined.

### Findings

| Finding | Result |
|---|---|
| A retry pass paused inside a batch, acks removed the batch, and a rebuilt outbox added it again with fewer messages. The node panicked. | Fixed in df3186d; `TestRepairedSenderJoinsAPartlyRetriedBatch` |
| The mempool took an approved committee change for a copy of an unverified one without approvals, and answered "invalid signature". | Fixed in f651f31; `TestApprovedCommitteeChangeIsNoCopyOfAnUnapprovedOne` |
| On slow nodes with a backlog, one partition stalled. Credit tracing read stored pages on the loop, gave up after 400 ms and asked again, while the abandoned reads still executed. They took 84% of the loops' CPU time. A first profile, with held delivery but no restore, showed nothing. | 6afa037 limits the traces, and 7d271d4 moves them off the loop. The failing seeds were repeated only with both. Both tests in `api/read_test.go` fail without 7d271d4. |

### Mutations of the packed chains

The review found no fault in them, but the new mechanisms had no tests of their own. The new tests in `merkle/embedded_test.go`,
`chain/packed_test.go` and `worker/slab_test.go` detect all eight mutations.

| Mutation | Detected by the earlier tests of its package or of `worker` |
|---|---|
| A root that becomes a child is not copied | Yes |
| A draft reuses its packed state after a block, or keeps the previous chain's outbox | Yes, both |
| A large version aliases the draft | Yes |
| Packing ignores the size limit | Yes |
| Packing ignores a branch in the outbox | No |
| Commit uses a slot that another chain has taken | No |
| A reused slot starts at generation 0 | No |

### Separate machines

A model that wrote none of the product ran the check once at cb4e0f7, with new seeds, and it passed. All figures are measured.
The machines, network, clients and audit were those of [the earlier runs](#separate-machines). The run had 80 s of random
faults, and then the six fixed ones, with two more after the 6 to 4 partition:

- Delivery is held for 15 s while six validators are wiped, three at a time.
- A burst submits 40,000 payments/s for 5 s.

| | Run 3 |
|---|---|
| Commit; seed | cb4e0f7; 8501 |
| Random power losses: one validator, all, the archive | 0, 2, 5 |
| Random pauses, partitions, wipes, rollbacks | 1, 4 (3 one-way), 3, 1 |
| Epoch changes | 6 |
| Operations; consumed messages | 759,399; 1,097,056 |
| Client reads; traced votes | 76,375; 305,348 |
| Audit checks passed; payments in flight | 9 of 9; 0 |
| Receipts that agree | 137 of 137 |
| Statements, events, 801 two-leg transfers, `archive verify` | Passed |
| Payments of the burst that were credited | 200,000 of 200,000, in 8.0 s |
| Most whole seconds without any credit | 14, with delivery held for 15 s |
| Retries answered `outcome_unknown` | 75 |

No node panicked, and only the two full disks caused errors in the logs. Validators rejected three proposals because the leader
did not supply the votes of a source batch. Each was within about a second of the start of that validator's one-way partition.

On one machine, seeds 8502 to 8504 passed at the same commit with 24 faults each, 8504 with `-promises.rate 4000`.

### Review of 7d271d4

The same model reviewed this commit and found no wrong answer: the chain versions are immutable, and are taken in one task with
the position and the checks for P3 and P5. It found two weaknesses.

| Finding | Result |
|---|---|
| A read outside the loop does not keep its version's pages from garbage collection. In a probe that delayed a channel query for 10 savepoint intervals while the chain changed, the query got a retryable `UNAVAILABLE`. The node took the missing page for corruption, refused the healthy chain, and repaired it within 1 s of virtual time. | [Fixed](reads-outside-the-loop.md#reads-that-outlast-their-pages) for all reads: the read fails, and the chain keeps running. |
| The loop still reads the head of each evicted chain that a request names, up to 1,000, with no time slice. | Fixed, for `ListChains` too: the loop only takes handles. The cost was not measured. |

## The check after replay by chain, exemptions and broadcast votes

A model that wrote none of the product read the changes after 4073b54 to the replay, the reused buffers, consensus, the transport, the client,
the read API and the history index. It found no wrong answer, panic or stall. All figures are measured, on 8 cores that several runs shared.

### Added promises

P1 to P5, F1 to F3 and the fault model are unchanged.

| Promise | Source | Check |
|---|---|---|
| `GetChains` answers in the request's order, with valid proofs, and keeps P2, P3 and P5 | api.md | Every node is read every 200 ms, with and without proofs. The answers without proofs enter the audited history. |
| An expired version gives a retryable error | architecture.md | No node calls a chain unknown. Only the author's test in `api` forces an expiry. |
| A replay by chain gives the state of a replay by batch | bootstrap.md | `equal_hashes` and `outboxes` after the restarts and wipes |
| Broadcast votes change only latency | consensus.md | `-promises.broadcast`, which also requires that the average vote reached more than two nodes |
| Receipts and statements are complete with the new index; consecutive periods leave no gap | payments.md, statements.md | Now in `test/promises`: up to 144 receipts, and three chains' statements in 16 periods |
| Data directories of 4073b54 open without a restore | Requirement | `-promises.previous`: the older build runs the faults, all its nodes are killed under load, and this build continues. The audit starts at genesis. |
| Exemptions let no forged signature through | consensus.md | Review; only the author's tests in `consensus` and `sim` |
| A client picks a near node and resubmits in order; connections warm up | api.md, backlogs.md, transport.md | Every payment has a final result. The choice, the order and the padding have only their authors' tests. |

Each new check detected a mutation.

| Mutation | Detected by |
|---|---|
| `GetChains` adds 1 to a balance | `equal_hashes` |
| `GetChains` proves the wrong block | The proof check |
| The index reads the wrong part | The receipts, with 40 faults. A run with 18 passed, probably because it ended before the first window of 1,024 batches. The default run is that short too. |
| A statement ignores the sums of whole windows | The opening balances, with 60 faults |
| Votes are never broadcast | The count of recipients |
| The key of a head changes between the builds | No node becomes ready after the upgrade |

### Runs on one machine

| Commit | Seed and flags of `test/promises` | Result |
|---|---|---|
| 50835d2 | 9101, 24 faults; 9102, 24 faults, broadcast | Passed |
| 50835d2 | 9103 (no archive, 1,000 payments/s) and 9104, 12 faults before and after an upgrade | Passed |
| 48e56c6 | 9105, 28 faults before and after an upgrade, 1,000 payments/s | Passed |
| 48e56c6 | 9106, 36 faults, broadcast, 2,000 payments/s | Passed |
| 48e56c6 | 9107, 24 faults, broadcast, `-race` | Passed, with no race report |
| 48e56c6 | 200 simulator seeds from 91000000 | Passed |

Payments expired in the broadcast runs, which suggested a stall. That guess was wrong: side by side, seed 9106 expired 9,211 payments
with broadcast and 7,344 without, mostly at the same faults.

The scripts for separate machines were written again, and ran on loopback at 800 payments/s.

| Seed | Result |
|---|---|
| 9201 | The audit passed. The event check **failed** by an error in the script: the burst used a relay, and all 966 extra events were its payments. The burst now uses none, as in run 3. |
| 9202, beside the run with `-race` and a third network | Passed, but with only 1,123 batches, and 111,147 payments expired. |
| 9202, alone | Passed, with 17,556 batches and no expiry. It used about 80% of the 8 cores, so the previous run was short of CPU time. |

### Separate machines

The same model ran the check once at e638020, with new seeds, and it passed. The machines, network and schedule were those of run 3,
and the clients also called `GetChains`. The script now asks `/readyz` whether a node is still stopped 2 s after its disk was freed;
`fail_stop` checks its reads.

| | Run 4 |
|---|---|
| Commit; seed | e638020; 8601 |
| Random power losses: one validator, all, the archive | 2, 0, 0 |
| Random pauses, partitions, wipes, rollbacks | 3, 4 (1 one-way), 2, 3 |
| Epoch changes | 6 |
| Operations; consumed messages | 735,716; 1,059,788 |
| Client reads; proven `GetChains` calls; traced votes | 146,459; 8,555; 303,626 |
| Audit checks passed; payments in flight | 9 of 9; 0 |
| Receipts that agree | 142 of 142 |
| Statements, events, 909 two-leg transfers, `archive verify` | Passed |
| Payments of the burst that were credited | 200,000 of 200,000, in 6.9 s |
| Most whole seconds without any credit | 14, with delivery held for 15 s |
| Retries answered `outcome_unknown`; expired payments | 4; 0 |

No node panicked, and only the two full disks caused errors in the logs. `cairn committee submit` refused two attempts
because no validator was ready.

Before that, the same commit passed on one machine: the scripts with seed 9203, and `test/promises` with seeds 8602 (24 faults, broadcast),
8603 (upgrade, no archive) and 8604 (24 faults, 4,000 payments/s, no archive).

The machines were in one site, with the default threshold for broadcasts. Broadcast votes were therefore checked under faults only on
loopback and in the simulator, and the TCP warm-up in no run.

### After the last fix

One fix followed run 4: with 2cb04a6, a partition that waits for a restore slot reports no halt. The same model reviewed it.
A real halt is still reported: failed passes count again once the slot is granted, and a stalled restore releases its slot,
so the report is only delayed by the wait. Tests cover a halt and a wait separately. A halt after a wait was checked only by reading the code.

`test/promises` passed with seed 8702 (24 faults). The check then ran once on 12 separate machines, and passed.
The workload and the fault plans were those of run 4, with a new seed, but the machines were smaller: 1 core for each validator
instead of 3, 2 for the archive instead of 4, and 4 for the client instead of 6. All figures are measured.

| | Run 5 |
|---|---|
| Commit; seed | 9c2fbc6, which differs from 2cb04a6 only in documents; 8701 |
| Random power losses: one validator, all, the archive | 4, 3, 0 |
| Random pauses, partitions, wipes, rollbacks | 2, 2 (both one-way), 2, 2 |
| Epoch changes | 6 |
| Operations; consumed messages | 533,392; 822,980 |
| Client reads; proven `GetChains` calls; traced votes | 114,406; 6,690; 101,155 |
| Audit checks passed | 9 of 9 |
| Receipts that agree | 143 |
| Statements, events, 201 two-leg transfers, `archive verify` | Passed |
| Payments of the burst: credited; expired | 49,415; 150,585 |
| Most whole seconds without any credit | 14, with delivery held for 15 s |
| Answers of `outcome_unknown`; expired payments outside the burst | 193; 63,170 |

The median machine used 82% and 87% of its CPU in two samples, which probably explains the expired payments. An expiry violates no promise.
No node panicked, and only the two full disks caused errors in the logs. `cairn committee submit` refused two attempts
because too few validators were ready.

## The check after buffered writes, released pages and monotonic lookups

A model that wrote none of the product read the changes after 93657d3 and extended `test/promises`. **This check ran on one
machine.** It had no separate machines, no network delay and no loss of unsynced writes, so the buffered store writes met SIGKILL but no
power loss. All figures are measured, on a shared 32-core machine with a load average of 15 to 205.

### Added promises

P1 to P5, F1 to F3 and the fault model are unchanged. The earlier workload had 500 chains, never evicted one, and looked up payments only after the faults.
It now also has three merchants with 250, 800 and 2,400 customers, and a 13th kind of fault, so a seed gives another schedule than before.
Every second validator has a chain cache of 64 KiB and repairs in steps of 8 batches. The default test took 52 s on 8 cores,
as before, and 57 to 75 s on 2.

| Promise | Source | Check | Mutation that it detected |
|---|---|---|---|
| Packing, releasing and evicting change no channel | P1, P2 | Every node's channels are read during the faults, and all of them afterward. `sent` must equal the history at the answer's batch. | `sent` omits the backlog |
| A node with an intact store recovers from its own data | P3, simulator.md | No trace has a refusal without an injected cause, and no log has a panic, a race or a corrupt store | Unsaved pages are released. The audit passed, because the nodes fetched the chain from their peers. |
| A read sees buffered writes | P2 | Every check, with the small caches | Reads ignore the buffer: a restored node never became ready |
| A lookup agrees with the result and never goes backward | api.md, package `client` | Two lookups by the submitter, then one on a single node with `min_batch_heights`, during the faults | The node ignores `min_batch_heights` |
| An expiry needs f+1 nodes | api.md | An unsubmitted ID expires, but not for a client that knows one node | One node suffices |
| A credit that rests on another validator is `indirect` | api.md | A refund by a stopped merchant is indirect on that validator, and direct on another | The flag is never set |
| A checkpoint request for a chain without a quorum ends in `OVERLOADED` | api.md | A merchant's saves fail on f validators, and then on one more | The request is never ended |

Two mutations passed the default run, and are left to their authors' tests: a client that sends no `min_batch_heights`, and the
reversal of ffad111. The first form of the lookup check missed its mutation too, probably because its two preparatory reads outlasted the partitions.
Lost retries and peer routes are checked only through the drain and the restarts, and the restriction of a peer that forwards invalid signatures not at all.

### Test changes since 93657d3

No existing fault test became weaker. The simulated operator no longer waits for a Byzantine node, so it submits more committee changes.
The simulator has one more invariant and draws one more option. `TestWaitingForARestoreSlotIsNoHalt` keeps its assertions, and the test of embedded
roots now round-trips branches too. The other changes add tests or options of fixtures.

### Findings

| Finding | Result |
|---|---|
| Seed 8803 with `-race`, 9 nodes on 5 cores, **failed** at c958e26: sent payments had no credit after 2 minutes, and the audit timed out. In a profile of a repeat, the cores were saturated before the backlog. Afterward, 51% of the validators' time went to reading released outbox pages. Most of that is a stack trace that Pebble takes for each table read in a race build. | 8e491d5 keeps outboxes in memory unless the cache is full. **The seed failed again**, so this was not the whole cause. Without `-race`, 48,000 held payments drained in 1.5 to 1.9 s at 93657d3, 1.4 to 1.5 s before the fix and 1.3 to 2.4 s after it. While delivery was held, the nodes used 12% more CPU time than at 93657d3, with or without the fix. |
| Seed 8805 with `-race`, 14 nodes without an archive on 11 cores, **failed** at 8e491d5: 303 payments were "neither proven nor confirmed" after 2 minutes. The audit passed. The second failure of 8803 had such payments too. The client verified all results at once, each attempt with a timeout of 10 s, so after a backlog they all timed out and began again. | a8840d6 limits the concurrent verifications. Seed 8805 then passed, with unchanged flags and cores. **Seed 8803 still fails**; see below. |

A probe reproduced the second finding without `-race`: 7 validators on 4 cores, each wiped while delivery was held. The network drained within 6 s in every case.

| Client | Payments | Results after the release |
|---|---|---|
| 8e491d5 | 1,000 | All in 9 s |
| 8e491d5, with an archive | 10,002 | All in 21 s |
| 8e491d5 | 10,000 | 35 in 69 s |
| 93657d3 | 10,001 | 12 in 71 s |
| 8e491d5 with at most 64 lookups and confirmations at a time | 10,000 | 8,875 in 64 s |
| a8840d6, which also limits the proofs | 10,000 | 5,773 in 63 s, at a steady 115 per second |

The client [now shares those calls](client-api.md#verifying-the-results-of-a-backlog), and reports such a backlog in about 3 s.

Four failures were errors in the new checks. Each was corrected, and its seed then passed with unchanged flags.

| Seed | Error in the check |
|---|---|
| 1 | It forbade refusals after an injected full disk. The store fails reads too, and the partition stopped 170 ms later. |
| 8801, twice | It required `indirect` and `min_batch_heights` of the older build. |
| 8808 | A statement had one more ID than the history: the refunded payment of the new fault, which the check did not record. |

### Runs of `test/promises`

a8840d6 is the final code. An upgrade starts from the data of 4073b54, with 13 faults before it and 13 after.

| Product commit | Seed and flags | Result |
|---|---|---|
| c958e26 | 8801 (upgrade); 8802 (26 faults, no archive) | Passed |
| c958e26, 8e491d5 | 8803 (`-race`, 5 cores) | **Failed** at both |
| 8e491d5 | 8805 (`-race`, 11 cores, no archive) | **Failed** |
| 8e491d5 | 8808 (6,000 payments/s), 8809 (2,000, broadcast, no archive) and 8810 (3,000, no archive), with 26 faults; 8811 (upgrade, 1,000, no archive) | Passed |
| a8840d6 | 1, on 2 cores | Passed in 65 s |
| a8840d6 | 8805 (`-race`, 11 cores, no archive) | Passed, with no race report |
| a8840d6 | 8813 (upgrade, 15 nodes, 2,000 payments/s) | Passed; 229,100 operations |
| a8840d6 | 8814 (26 faults, broadcast, 15 nodes on 11 cores, 10,000 payments/s) | Passed; 1,224,984 operations, and 183,877 expired |
| a8840d6 | 8803 (`-race`, 5 cores) | **Failed** |
| a8840d6 | 8803 (`-race`) on 19 cores, as a diagnosis | Passed, with no race report. The cores were 44% idle in one sample. |

Runs of 8803 and 8805 with the probe's limit of 64 were stopped unfinished when a8840d6 arrived.

### The remaining failure

At a8840d6, seed 8803 got through all its faults on 5 cores, but the audit under load did not finish in 2 minutes. About 800 verifications
had also outlasted their 2 minutes. The probable cause is that this load exceeds what 9 race-built nodes can do on 5 cores. The run on 19
cores supports that, but does not replace the failed one.

The failed run's nodes were then restarted from their data, without `-race` or load. They drained, no payment was in flight, and the audit
from genesis passed 9 of 9 checks. With `--complete-history`, 125 balances differed, because the aborted test had not closed its history
file. They agreed once the 246 executed payments that it lacked were added from the statements. No log had a race report.

### Ten validators in network namespaces

The network, the clients and the fault schedule of run 4 ran on 14 cores, with the new merchants, lookups and channel reads. Each node had its own
network namespace, with packet filters for partitions, and its own 2 GiB file system in memory, which was really filled. SIGKILL replaced the power loss.
Every second validator had a chain cache of 256 KiB. Each seed ran once, and seed 8804 had passed at 4494d55 with 1,500 payments/s.

| | Before the last fix | Final code |
|---|---|---|
| Commit; seed | 8e491d5; 8806 | a8840d6; 8812 |
| Payments/s | 3,000 | 5,000 |
| Random kills: one validator, all, the archive | 2, 2, 0 | 0, 2, 3 |
| Random pauses, partitions, wipes, rollbacks | 1, 3 (1 one-way), 6, 3 | 3, 6 (1 one-way), 1, 1 |
| Epoch changes | 6 | 6 |
| Operations; consumed messages | 661,683; 989,328 | 1,104,237; 1,667,504 |
| Client reads; traced votes | 149,050; 312,885 | 138,512; 295,260 |
| Lookups; channel reads | 6,430; 73,810 | 6,341; 73,282 |
| Audit; payments in flight | Passed; 0 | 9 of 9 checks passed; 0 |
| Receipts that agree | 144 | 143 |
| Statements, events, two-leg transfers, `archive verify` | Passed | Passed |
| Payments of the 5 s burst that were credited | All 100,000, in 5.5 s | All 150,000, in 11.7 s |
| Most whole seconds without any credit, with delivery held for 15 s | 14 | 14 |
| Answers of `outcome_unknown`; expired payments | 18; 0 | 58; 0 |

No node panicked. In the final run, only the two full disks caused errors in the logs.

## The check after cold channels and mempool shares

A model that wrote none of the product checked f51eb6a. **This check ran on one machine**, with no network delay and no loss of
unsynced writes outside the simulator. All figures are measured, with two or three networks running at a time on separate cores.

It read the changes after 2b834c3 to the client, the mempool, the leader's `Build` and signature checks, the event loop, the store's
garbage collection, the channel maps and the page cache, and found no bug in them. It did not read those to delivery.

### Added promises

P1 to P5, F1 to F3 and the fault model are unchanged, and so are the workload and the faults of each existing seed.
`-promises.customers` enlarges one merchant, adds up to 1,000 payments/s with its random customers, and corrupts its snapshots
instead of the relay's. Nodes have a memory limit of 1 or 4 GiB, and so a page cache.

| Promise | Source | Check |
|---|---|---|
| Moving, compressing and caching change no channel | P1, storage.md | `conservation`, `exactly_once`, `order` and the channel reads. The proven cold root must change at least five times and never lose a channel. |
| A validator that trusts certified sequences has the hashes of a full execution | P2, bootstrap.md | `equal_hashes` against the archive, which checks every sequence; `archive verify` |
| A corrupt copy of a chain with cold pages is refused, and a corrupt store is rebuilt | P2, disk.md | The merchant's snapshots are corrupted; bytes of stored tables are overwritten |
| Delivery resumes after an outage | backlogs.md | Nothing is in flight at the end. How soon it resumes was not checked. |
| A pruned backlog is confirmed in groups by f+1 validators | api.md | Every payment has a final result or a dropped outcome, also without an archive; `client_results`. The groups were not counted, and no validator lied. |
| Results from executed blocks equal the stored outcomes | guarantees.md | Repeated IDs; `client_results` |
| No peer can take the whole mempool | backlogs.md | Review; only the author's tests |
| A data directory of format 1 is refused | storage.md | One probe with `node`, `inspect` and `prune`; see the findings |

| Mutation | Detected by |
|---|---|
| A move forgets the cold `Sent` | `conservation` |
| Channels are almost never moved | The count of cold roots |

### Runs of `test/promises`

Each ran once, on 5 cores unless stated.

| Seed | Nodes and flags | Payments | Cold roots seen | Result |
|---|---|---|---|---|
| 9301 | 15 nodes, 26 faults, 1,000 payments/s | 174,578 | | Passed |
| 9302 | 5 nodes, 26 faults, broadcast, 2,000 payments/s | 174,677 | | Passed |
| 9304 | 10 nodes, no archive, 26 faults, 20,000 customers | 111,178 | 16 | Passed |
| 9306 | 9 nodes, 26 faults, 20,000 customers | 110,267 | 17 | Passed |
| 9307 | 5 nodes, 39 faults, 5,000 customers | 120,413 | 53 | Passed |
| 9308 | 9 nodes, 13 faults, broadcast, 5,000 customers | 44,280 | 20 | Passed |
| 8803 | 9 nodes, `-race` | | | **Failed** |
| 8803 | The same on 19 cores, as a diagnosis | 26,702 | | Passed, with no race report |

1,500 simulator seeds from 93000000 passed.

### Findings

| Finding | Result |
|---|---|
| Seed 8803 with `-race` on 5 cores **still fails**. Two minutes after all nodes were killed, the archive was advancing but 6 to 132 batches behind. The run ended before its audit, with no race report. | Not fixed. 2b834c3 failed in the same way two faults later, with its cores less than 0.1% idle; one of its clients also timed out before a credit. The probable cause remains a lack of CPU time. One run each cannot show whether f51eb6a is slower. |
| All three commands refuse a directory of format 1, and its logs and store keep every byte. But `cairn node` deletes `RESERVE` before it reads `IDENTITY`. | Not fixed. That file holds no data, and each start allocates it again. |

### Ten validators in network namespaces

The set-up was that of [the previous check](#ten-validators-in-network-namespaces), on 14 cores. Seed 9305 added the payments of
`-promises.customers`, with 2,400 customers. It also began by overwriting 8 bytes in each of the three largest tables of two validators.
Both found the corruption and rebuilt their stores.

| | Seed 9303 | Seed 9305 |
|---|---|---|
| Payments/s, without the merchants | 5,000 | 3,000 |
| Epoch changes | 6 | 7 |
| Operations; consumed messages | 1,054,120; 1,598,162 | 910,389; 1,284,997 |
| Client reads; traced votes | 124,167; 259,051 | 141,412; 333,948 |
| Lookups; channel reads | 5,897; 70,938 | 6,738; 75,102 |
| Cold roots seen | Not counted | 49 |
| Audit checks passed; payments in flight | 9 of 9; 0 | 9 of 9; 0 |
| Receipts that agree | 143 | 144 |
| Statements, events, two-leg transfers, `archive verify` | Passed | Passed |
| Payments of the 5 s burst: credited; expired | 131,067; 18,933, in 21.7 s | 100,000; 0, in 7.4 s |
| Most whole seconds without any credit, with delivery held for 15 s | 14 | 14 |
| Answers of `outcome_unknown`; expired payments outside the burst | 23; 5,843 | 73; 0 |

No node panicked. An expiry violates no promise, but at a8840d6 seed 8812 had credited all 150,000 payments of its burst in 11.7 s.
That seed was therefore repeated with the same product code as above, mostly alone, and with the overwritten tables. It passed every check,
with 1,205,050 operations. Its burst took 16.9 s, and 3,459 payments expired.
These are single runs that did not alternate, and in the repeat one validator rebuilt its store.

The authors then ran such a burst on two networks of 10 validators at once, each on its own cores, and found no slowdown (**measured**; all twelve audits passed).

| | 2b834c3 | 29ee7f9 |
|---|---|---|
| 16 cores, s; no payment failed | 6.2, 6.3, 6.2 | 6.3, 5.8, 6.2 |
| 8 cores, an archive and an `operation_ttl` of 10 s, s | 29.2, 24.8, 17.3 | 28.7, 24.5, 15.9 |
| Failed payments of those bursts | 7,996; 22; 27 | 50; 5,272; 0 |
