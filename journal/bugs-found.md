# Bugs that tests found

## By the simulator and the ledger's property test

| Found by | Bug | Fix |
|---|---|---|
| Every seed | A replica proposed only once it served reads, and reads wait for the fence height. After a launch or a restart of all nodes, nobody proposed that batch. | Proposing and serving are separate states. |
| Seeds 130, 254, 371 and 5 more | A chain that was repaired after the node had validated a batch stayed in the vote's excluded list. A locked batch then never got a quorum, and the partition stalled for good. | Before each vote the node executes repaired chains and checks their signatures. |
| Seeds 1574, 2395 and 6 more | Committee changes were stored on a timer. After a crash, a savepoint could lie past the switch with the change lost. The node stopped, or counted itself as not intact and blocked the fence. | A batch is applied only once every known change is durable. An unknown epoch pauses replay until a peer supplies it. |
| Seeds 2045, 2593 | A restore replaced the ledger and forgot its unavailable chains. The seeds showed a missing "running again" report. Reading the code showed that a stopped chain would also run again without a restart (P3). | The new ledger inherits stopped chains and reports the others. |
| Seeds 2208, 2354, 2541, 2654 | A manifest page corrupted between its download and the opening of the ledger stopped the partition. | The node restores again. |
| `TestFaultyNodeConvergesWithReference` | After a failed save, repair could need batches that were already pruned. | See `ledger.md`. |

## By the storage tests

| Found by | Bug | Fix |
|---|---|---|
| `TestPebbleStoreRecoversFromFailureOfEachCall` | An I/O error while looking for the corruption marker counted as finding it, and discarded a healthy store. | The open fails instead. |
| The same, in one run of several; now `TestPowerLossDuringOpenKeepsStore` | Pebble creates a manifest and its marker before one directory sync. A power loss that kept only the marker lost the store. | The directory is synced before a marker is created. |
| `TestDirectoryRefusesSecondProcessAndOtherNetwork` | Newly created ancestors of a data directory were not synced, so a power loss could remove all of it. | Each new ancestor is synced. |
| `TestGarbageCollectionKeepsExactlyWhatSavepointsNeed` | After a restart, a garbage list that held only outdated revivals was never deleted. | Every stored list is indexed. |
| `TestDamagedPebbleFileNeverYieldsWrongDataOrPreventsOpening` | With value separation, a damaged blob file panics Pebble. | No value separation: see `store-write-volume.md`. |
| Reading the code | One corrupt body made the rest of its closed segment unreadable. An imported page could be deleted by an earlier garbage list. | Indexes come from record headers. Imports revive pages. |

## By the scenarios on real processes

| Found by | Bug | Fix |
|---|---|---|
| `TestCorruptLocalStoreIsDetectedAndRepaired` | A corrupt block that was read while the node loaded its savepoints stopped the node until a second restart, although nothing had run yet. | The node reopens its data directory once, which discards the store. |
| `TestDamagedLogIsReportedAndRepaired` | A damaged batch log was cut and fetched again with no message, so a failing disk stayed hidden from its operator. | The replica logs an error. |

The first version of the store test expected a repair without any restart. A running node that meets a checksum error
stops every chain and needs one restart, as `docs/operating/disk.md` says, so the test now takes that step once the node
has named the cause. Only wrong data under a valid checksum is repaired for one chain while the others run.

## By a review of the replica

A model that had not written the code read it. The tests are in `internal/replica` unless another package is named.

| Bug | Fix | Test |
|---|---|---|
| Only the last certificate of a fetched run had its votes checked, against the epoch that it named. A quorum of retired keys could sign a child of an unsigned batch of the current epoch. The parent then counted as certified. | Epochs must be consecutive within a run. | `TestRetiredCommitteeCannotAuthenticateBatchOfLaterEpoch` |
| Any peer's batch response cleared the fetch deadline. Two invalid responses a second kept a node on a silent source indefinitely. | One response is verified per request. | `TestUnsolicitedResponsesDoNotPostponeFetchTimeout` |
| Any read error during replay, such as `EMFILE`, discarded the whole log with its unarchived history. | Errors that report a shortage are retried. | `TestReplayKeepsLogAfterAReadError` |
| Operations of a chain without a quorum filled the mempool until they expired, so the partition refused every chain. | They are admitted only while the mempool is under an eighth full. | `TestBlockedChainLeavesMempoolCapacityForOtherChains` |
| Without a quorum nothing expires, and each retry of a pending operation added a waiter without limit. | The oldest beyond 64 is interrupted. | `TestRepeatsWithoutQuorumKeepBoundedWaiters` |
| One stopped chain halted garbage collection of its partition: 38 keys became 130 after 30 payments (measured). | The store defers only that chain's deletions. It used to forget them, which leaked the keys. | `TestStoppedChainDoesNotHaltGarbageCollectionAndRecoversWithoutPeers` |
| The store protected only unsaved chains that had a stored checkpoint. We first assumed that this sufficed. Without the halt, the ledger's property test lost a chain: a repair from the placeholder made a checkpoint obsolete, crashed, and next time stopped at that checkpoint. | Every unsaved chain is protected. 8,000 schedules then passed. | `storage`: `TestRepairFromPlaceholderKeepsIntermediateCheckpoints` |
| The report of a stopped or removed archive counted until restart, and an added archive did not count. | Reports expire after 10 s, and follow the reloaded nodes file. | `TestArchiveReportCountsOnlyWhileCurrentAndConfigured` |
| At a restart, a savepoint that activates an unsupported protocol version caused only a warning, and its ledger stayed open. | The partition stops. | `TestSavepointThatActivatesUnsupportedVersionStopsPartition` |
| Block proofs and receipts could carry the unchecked votes of a fetched batch. | The API verifies them, or leaves the request to another node. | `api`: `TestCertificateWithInvalidVotesIsLeftToAnotherNode` |

Chain repair does not lose pages that are pending deletion: it imports every page, and an import revives each.

Found by reading and left as they are:

- A stopped or blocked chain pins the log until enough nodes restart. Its repair needs those batches if no peer has the chain.
- The mempool has no limit per peer for validly signed operations. A member that owns a chain can displace the operations of clients.
- Below a restore's pivot, a quorum of retired keys can make a node discard its log and fetch it again.

## A client stayed with a node that was short of disk or memory

The final promise check found that 8 of 24 payments timed out while one of four validators refused admission. The
client treated the refusal as overload of the whole network and retried at the same node. It now leaves a refusing
node, with the backoff that it uses for a slow one. `TestClientLeavesValidatorsThatAreShortOfMemory` hangs without the fix.

## An overloaded partition stopped voting

At 300,000 payments/s on 4 validators of 16 nodes, the partition of the busiest merchant fell behind and then stopped
certifying. 1.69 million messages stayed in outboxes after the load had ended, which breaks the promise that no
payment stalls. No local test had reached a backlog of that size.

The other 31 partitions retried their deliveries. Each refused delivery scanned the whole inbox, and deliveries were
handled ahead of waiting votes, so every round timed out. Commit b39972e removes the scan and keeps deliveries from delaying votes.

## A restoring node crashed after a pause

In `make test` on two cores, one of 29 joiners hit a nil pointer. `sendRequest` checked the request's timeout at once, and
that check also created the timer. A process that was descheduled for the whole timeout in between cancelled a timer that
did not exist. The timer is now created unconditionally. The simulator cannot find this, because its clock stands still within a task.

## A false halt while waiting to restore

Two of three rejoin benchmarks with a checkpoint interval of 1 s ended with "partition is halted: no reachable peer has it", on the validator that the benchmark had briefly stopped. We reproduced
that with one restore slot, also at 4073b54. The peers had pruned the node's next batches, and a partition that waited 2 s for a slot counted its failed fetches as a halt. It recovered by
itself, but the message sends an operator after lost data. Such fetches no longer count; see `TestWaitingForARestoreSlotIsNoHalt`. The simulator had not reported it.
`TestHaltIsReportedAfterWaitingForARestoreSlot` shows that a real halt is still reported.

Three repeats of that benchmark with the fix, on a slower machine, were all ended by our own limit of 185 s: two while the stopped validator restored, and one in its audit. None is audited.
The last of those had rejoins of 7.2, 5.4 and 6.2 s. `cairn bench` reported that interrupted audit as "failed", and now reports it as interrupted.

## A repair that ran a chain from a stale state

One run of the tests drew a case of `TestFaultyNodeConvergesWithReference` that no earlier run had. Since 6377507, a worker's latest and stored checkpoints could share memory.
If a repair needed several steps, the save of an old checkpoint between them overwrote the latest. The chain then stayed refused. If a peer still had that old
checkpoint, the chain ran from it, answered reads from it, and rejected the next certified batch. Commit ffad111 separates the records, and compares a finished repair with the manifest.

Two more came from our own rereading. A replay skipped its comparison if the last block had a zero state hash. And while fixing that we removed a condition from `chooseLeader` that looked
redundant, ran only the consensus tests, and made leaders crash when the committee grew. The simulator found it, and 78e25c7 restored it.

## By a review of the ledger and its storage

A model that had not written them read `worker`, `chain`, `merkle`, `codec`, `storage` and `history`. Each test below
fails without its fix. The tests are in `internal/worker` unless another package is named.

| Bug | Fix | Test |
|---|---|---|
| A repair queues its saves behind savepoints that are already waiting. The first of those stopped tracking the chain, so the second became durable without the chain's checkpoint and without listing it as unsaved. After a crash only a peer could supply the chain. | A chain is tracked until it has no queued save. | `TestSavepointListsRepairedChainWhoseSaveIsStillQueued` |
| An idle chain under repair does not hold back pruning, yet the repair read every batch since its start. A slow fetch or page verification ended at a pruned batch, and the whole snapshot was fetched. | Each step skips to the first unsaved effect. | `TestRepairOfIdleChainNeedsNoBatchThatWasPrunedMeanwhile` |
| After a repair in several steps, `unsavedSince` could lie below the pruned log. If the next save failed, the restart needed a peer. | A savepoint that has the chain raises it to its `ReplayFrom`. | `TestSaveThatFailsAfterRepairNeedsNoPrunedBatch` |
| A save that ended after a fetch made a fetched page obsolete, and garbage collection deleted it while it was in use. | No fetch starts during a save of the chain. | `TestSlowSaveDoesNotMakeFetchedPageObsolete` |
| One flipped bit in a record length of a closed segment made a read allocate up to 4 GiB. | A record must end within its file. | `storage`: `TestCorruptRecordLengthCausesNoLargeAllocation` |
| A read during a replay could evict a replayed chain. Its new worker had an incomplete checkpoint record, and returned a wrong checkpoint block. | Reads evict nothing during a replay. | `TestReadDuringReplayEvictsNoReplayedChain` |
| A savepoint can list a chain whose first block is in a later batch. Until that batch, reads returned a placeholder. | They report an unknown chain. | `TestRepairedChainIsUnknownUntilItsFirstBlock` |
| `Open` repaired an inherited stopped chain that the savepoint listed as unsaved, so it ran again without a restart (P3). | It gets no repair. | `TestInheritedStoppedChainIsNotRepaired` |

By our reading, the replica cannot reach the last three: it serves no reads before it has caught up, and it reopens a
ledger only from a restored savepoint.

### The invariant property

`TestFaultyNodeConvergesWithReference` runs tasks in order and compares only at the end, so a fetch from a peer can hide
a lost page. `TestInvariantsHoldAfterEveryTask` delays writes, repair steps and fetches by up to 25 batches. After each
task it compares every worker with the manifest and the reference, and checks that the store has all that a new
savepoint needs. No injected fault deletes data, so a missing key or a pruned batch fails the test at once.

| Code | Property | Cases that passed before a failure, in three runs (measured) |
|---|---|---|
| Before commit ffad111 | convergence | 135, 867 and 1,989; a default run has 100 |
| With the fix of ffad111 reverted | invariants | 1, 2 and 9 |
| Without the first fix above | invariants | 3, 3 and 4 |
| With every fix | invariants | no failure in 3 x 6,000 |

A long run is `go test ./internal/worker -run InvariantsHold -rapid.checks 6000`, which takes about six minutes.

### Wrong guesses

We expected more bugs from reused memory. All but one of those above are in the order of events instead.

- Offloaded saves and repairs share checkpoint records and lazily hashed nodes with the loop. A temporary variant of the
  property, with real goroutines and concurrent `PeekChain`, passed 300 cases under the race detector.
- A `Draft` and a cursor reuse their buffers. Packing copies every root page, and a split copies its entries.
- An `Execution` can point to a worker that the slab has reused. `Commit` compares the chain ID.
- Replay after a crash repeats garbage lists, which could leak keys. In the cases without corruption among 900, the
  store ended with as many keys as the reference.
- `Build` can list the authorizations of a chain that it then drops. The replica checks each against the certified state.

### Left as they are

- A fetch does not delete the head and pages that only the replaced snapshot had. They stay until the next restore.
- A `Tail` counts only the bytes of bodies, but also retains their certificates. If a blocked chain holds `ReplayFrom`
  for a day on an idle partition, the replay needs a few hundred MB more than its budget (estimated).

## By a review of the network code after its optimization

A model that had not written them read `replica`, `delivery`, `statesync`, `peer`, `api`, `node`, `eventloop`, `nodepool`, `client` and
`consensus`, apart from metrics, tuning and the encoding of consensus messages. Each test below failed before its fix.

| Bug | Fix | Test |
|---|---|---|
| One failed bulk dial forgot the address that a peer had announced. The peer's control connection stayed open, so it never announced again. If the nodes file had no current entry for it, it received nothing more. | A route without a working address returns to an open connection. | `peer`: `TestFailedDialKeepsTheRouteOfAnOpenConnection` |
| A node without an address could not receive batches, which need a bulk connection that it never opened. | It gets every lane on its control connection. | `peer`: `TestNodeWithoutAddressReceivesEveryLaneOnItsOwnConnection` |
| A Byzantine node could attach the final effect to `OUTCOME_UNKNOWN`, or to the error of a credit. The client passed it on unconfirmed, and a caller may then pay again. | The first needs f+1 validators, and the second becomes an unknown effect. | `client`: `TestSubmitReportsWhatIsKnown`, `TestCreditErrorNeverMakesASentTransferFinal` |
| While the archive was down, a lookup of pruned history gave `PRUNED`, which is not retryable. | The archive's retryable error is returned. | `nodepool`: `TestCallReportsPrunedOnlyIfTheArchiveHasAnswered` |
| Checkpoint requests for a blocked chain kept their slots. One for a whole partition never ended, and 20 payments then caused 19 checkpoints (measured). | Maintenance ends them with `OVERLOADED`. | `replica`: `checkpoint_test.go` |
| A member that forwarded forged operations filled the mempool, so clients were refused. | For a minute it can fill only an eighth. We rejected a ban: an owner change makes a correct member forward an invalid signature. | `replica`: `TestPeerThatForwardsForgedOperationsLeavesMempoolCapacityForClients` |
| A voter rejected a batch when its request for source votes timed out, even if a quorum had prepared it meanwhile. That ended the next round, which proposed the same batch. | A lock replaces the source votes. | `replica`: `TestPreparedBatchIsValidAlthoughItsSourceVotesNeverArrive` |

The last row is the only fault behind the warning "the leader did not supply the votes of a source batch". A voter asks once, and the warning
meant only that no answer came within a second while the height stayed open. A one-way partition of the voter causes exactly that. In 1,000
simulator seeds, 10 of 2,344 requests ended in the warning, and one of those had a lock (measured). The message now says that the votes did not arrive.

Suspected wrongly:

- Altered votes in `StreamBatches` or a read, and one member displacing queued peer messages. Both were listed above as open, but had been
  fixed: see `TestCertificateWithInvalidVotesIsLeftToAnotherNode` and `TestFloodingPeersLeaveRoomForOtherPeers`.
- Use of a pooled payload after its release. The log drops a body at its certificate, and the store copies what it imports. We also overwrote each released payload and
  ran the promise check, the client API and archive suites, and the scenarios below 40 validators, on processes with the race detector. It reported nothing.
- A log reset that loses a body which consensus counts as logged. `Reset` carries uncertified bodies over.
- A sender evicted before delivery starts, which would stall its outbox. A chain with an outbox is never evicted.
- A deadlock on compute slots. No `RunParallel` call is nested.

Found by reading, and fixed later in c958e26:

- `GetPayment` has no minimum height, so a lagging node can answer `NOT_FOUND` for a payment that the client has seen sent.
- A node that cannot read a credit's partitions itself believes another validator's answer. Its confirmation of that credit is then not independent.

Found by reading or by the promise check, and fixed after that:

| Bug | Fix | Test |
|---|---|---|
| A member that forwarded valid operations of its own chain filled every mempool, so clients were refused. | [Sources share the mempool.](mempool-sharing.md) | `replica`: `mempool_source_test.go` |
| Without an archive, the client verified a pruned backlog at about 100 results per second. | [Results share their calls.](client-api.md#verifying-the-results-of-a-backlog) | `client`: `TestPrunedBacklogIsConfirmedWithFewCalls` |

## By running the random tests longer

All **measured**. A test run has 100 cases of each property and 12 seeds of each schedule.

| Test | Cases | Failures |
|---|---|---|
| `worker`: `TestFaultyNodeConvergesWithReference` at ffad111 | 83,183 | 1: the savepoint that omitted a repaired chain, which the review above found at the same time |
| The same, after that fix | 100,000 | 0 |
| `worker`: `TestInvariantsHoldAfterEveryTask`; slot reuse | 22,000; 40,000 | 0 |
| The five properties of `storage`, `merkle` and `statesync` | 60,000 each | 0 |
| The five of `chain` and `consensus` | 40,000 each | 0 |
| The seven others | 20,000 each | 0 |
| `consensus`: random schedules, in 18 configurations | 2,400 each | 0 |
| `delivery`: random faults | 2,400 | 10 exceeded 5 s, and 2 after a [first fix](delivery-backlog.md#retries-that-were-lost-during-a-drain). None of 12,000 does after [five more](delivery-backlog.md#passes-that-continued-after-a-gap). |
| Simulator, from seed 50,000,000 | 1,000 | A panic in `chooseLeader` that 5da3f0b had just introduced, and one [wrong test](test-changes.md#the-simulated-operator-and-byzantine-nodes) |
| Simulator, after those fixes | 14,500 | 0 |
| All package tests under the race detector, and all process tests | 3 runs each | 0 |

### Recovery branches that no package test executed

The package tests and 2,000 simulator seeds left 191 of 4,716 statements unexecuted: 25 in `worker`, 63 in `replica`, 7 in `statesync`, 15 in `delivery`
and 81 in `storage`. Most only return an error, and process tests were not measured. These now have a test, and each test detects a mutation:

| Package | Branch |
|---|---|
| `worker` | A save that finds a corrupt page; a repair whose log is unreadable; the handle of a chain that is not running |
| `replica` | A certified batch with another parent or manifest, or from a retired committee; a corrupt local manifest; checkpoint requests when the partition stops |
| `statesync` | A pivot most of whose chains have no source |
| `delivery` | Eviction from a full inbox |

Still without a package test: a log that conflicts with its pivot, the replica's halt on conflicting certificates from consensus, the wait for a backlog of saves,
a repaired chain that fails in `Commit`, a failed genesis import, the limits on a peer's offers and chunk requests, and most I/O errors of Pebble and of direct writes.
