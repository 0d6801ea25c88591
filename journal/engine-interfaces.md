# The interfaces between a node and a protocol version

## Problem

Version 4 has another batch body, other evidence, other snapshots and a store of its own. Versions 1 to 3 must keep running beside it,
because stored networks and rolling upgrades need them. At 0e0bb7a the replica held a concrete `ledger.Ledger`, `delivery.Service` and
`statesync.Service`, and the mempool and the API read `chain.Chain`. A second implementation would have put a branch at each of those uses.

Version 3 also had no golden digests, so nothing showed that a change had left its rules alone.

## Golden digests

`ledger/golden_version3_test.go` runs two seeded histories of 300 batches in each of two partitions. It hashes certificates, bodies, receipts,
both kinds of delivery proof, the epoch change and snapshots, each separately. It also asserts the list of 32 features that the histories
exercise, so a change to the generator cannot silently drop one. A second test exhausts the allowance for small operations.
The ledger, protocol and delivery code of 0e0bb7a produced the values.

Seven deliberate changes, each alone (measured):

| Change | Tests of versions 1 and 2 | Tests of version 3 |
|---|---|---|
| A small operation counts a ninth of its size, not an eighth | Pass | Fail |
| Its allowance is the chain's quota, without the default as a minimum | Pass | Fail |
| Version 3 stores weak digests | Pass | Fail |
| A committee change expires 1 ms earlier | Pass | Fail |
| Its deadline is ignored | Pass | Fail |
| A head has another format byte | Pass | Fail |
| A checkpoint proof encodes its range in the other order | Pass | Fail |

The digests also pin what a leader builds from given input, such as the checkpoint schedule, which is stricter than the certified rules.
They do not pin the envelopes of peer messages. The upgrade tests cover those.

## Options

None of the rejected options was built.

| Option | Why not, or why |
|---|---|
| Select an executor behind `ledger.Open`, and keep its types | Those types are bundles, acks, channels and outboxes. Version 4 would have to imitate them. |
| Convert each version 4 body to a `protocol.Body` | A copy per batch that derives every outgoing message, and block hashes that do not match. |
| Make `Replica` generic over the implementation | Its type would then fix the version for the life of the process, and reach the API and the node. |
| Make `ledger`, `delivery` and `statesync` implement the interfaces themselves | It edits the code that is to be frozen, and leaves what connects the three in `Replica`. |
| **Interfaces in `engine`, an adapter in `engine/v3`, a table in `engine/versions`** | Chosen. The frozen packages got type aliases and two conversion methods, and gave three admission limits to `engine`. No rule changed. |

Package `engine` imports only `protocol`, so `ledger/chain`, the client and version 4's pure libraries can share its value types. That is why the
loop, the store and the transport are in `versions.Config`.

## Seams

| Seam | Callers |
|---|---|
| `Engine`: `Open`, `SnapshotSource`, `SnapshotSink` | `replica`, `ops/offline` |
| `Executor`: `BatchExecutor`, `TailReplayer`, `CheckpointSchedule`, `Saver` | `replica`, `ops/offline` |
| `Executor`: `Admission`, with `Sender` | `replica/mempool` |
| `Executor`: `ChainReader`, with `ChainView` | `node/api` and `lab/sim`, through `replica.View` and `PeekChain` |
| `StreamProvider`: `StreamSource`, `StreamDestination`, with `Selection` | `replica` |
| `Batch` and `Body` | `replica`, `replica/proposer`, `node/api`, `ops/offline` |
| The functions of `versions` | Whoever decodes a body, handles genesis, lists or removes savepoints, or reads or writes a snapshot file |
| Optional, for versions 1 to 3 only: `ChannelView`, `BlockBody`, `SelfRoutingSender`, `CheckpointRequester` | `node/api`, `replica/mempool`, and one type assertion in `replica` |

`replica/consensus`, `replica/batchlog`, `replica/catchup` and `lab/voterbench` already treated a body as bytes, and did not change.
`.golangci.yml` forbids the replica's packages and `node/api` to import `ledger`, `ledger/chain`, `delivery`, `statesync` or `engine/v3`.

## Wrong guesses

I wrote the first interfaces from the callers alone. Reading version 4's libraries then showed three mistakes.

| First form | What version 4 does | Now |
|---|---|---|
| `VerifyEvidence`, and then `Execute` | It checks evidence against the streams that the execution produces. | `ExecuteProposal` does both, in either order. |
| A view can prove its checkpoint at any later time | Its manifest is updated in place. | The caller says with `needsProofs` whether the handle must take the proof. |
| The replica lists savepoints in `storage.PartitionStore` | Its savepoints are files of their own. | `versions.ListSavepoints` and `RemoveSavepointsFrom` |

I also planned a router that would run the snapshot services of two versions at once. With one implementation it could not be tested,
and the search for a pivot across the switch is a decision of the upgrade. It is not built.

## Cost and equivalence

All measured, on a shared machine with a load average above its 32 cores.

- **Behaviour.** 16 simulator seeds have the same checksum over all messages before and after the replica moved to the interfaces.
  The later steps, for the API, savepoints and snapshot files, were not compared that way.
- **Snapshot files.** One of 22 MB, exported from the same data directory before and after, is identical.
- **CPU time.** `cairn bench voter` with 10 validators, 50,000 chains, 2 partitions and 10,000 payments/s, alternating, for the replica's step.
  The difference is within the noise, which is about 10%.

  | | Microseconds per payment | Median |
  |---|---|---|
  | Before | 51.2, 55.6, 48.5, 51.0 | 51.1 |
  | After | 53.2, 51.1, 50.5, 43.7 | 50.8 |

- **Allocations.** By escape analysis, admission and the iteration of a body allocate nothing more per payment. A batch needs a few more
  small objects, and a read of a chain one. Reads were not timed.
- **`Replica`** has only 6 methods fewer. The rest is voting, the log, epochs and checkpoint requests, which every version has.

## What version 4 must implement

1. **A package `engine/v4`**, and its row in `versions.implementations`:

   | Field | Job |
   |---|---|
   | `newEngine` | An `engine.Engine`. Add its options to `versions.Options`, and the files of its savepoint store to `versions.Config` or to `storage.PartitionStore`. |
   | `decodeBatch` | An `engine.Body` that has been checked against the header |
   | `commitAccounts`, `importGenesis` | The manifest roots of genesis, and the savepoint at height 0 |
   | `listSavepoints`, `removeSavepointsFrom` | The list needs each savepoint's certificate, so the store must keep that. The removal serves recoveries and forks. |
   | `exportState`, `importState` | The state in a snapshot file, as frames |

   The functions for savepoints take only a `storage.PartitionStore`, so the simplest way is for that to give access to the files.
2. **`Engine`:** `Open`, `HandleSnapshotMessage`, `InterceptStreamMessage` (`sources.Registry`) and `Close`, with `SnapshotSource` and `SnapshotSink`.
   `AreCheckpointsRequested` can be false. The pivot search, leases and `Budget` in `statesync` do not depend on the format, but share a package with what does.
3. **`Executor`**, over `ledger/v4/partition` and `storage/savepoint`. The contracts that its libraries do not meet by themselves:
   - A `Body` is retained by the log's readers and by the API, so it needs a `v4.Batch` of its own. A built one must not alias the input.
   - Several executions exist at one height. Their memory is reusable from the first `Build` or `Execute` after a commit.
   - `Build` gets an empty header, and must fill the fields that `partition.Build` reads.
   - `ListExcluded` must first execute the chains that have been repaired since, or a locked batch may never reach a quorum.
   - `PeekChain` runs on any goroutine during an execution. A `Chain` outlives later commits, and its outcome lookups run outside the loop.
   - `ExecuteProposal`, `Execute` and `ExecuteCertified` return an error for a body of another version, because a faulty leader chooses the header's version.
   - Errors wrap the sentinels of `engine`, from which the API derives its reasons.
4. **`StreamProvider`:** `replica/streaming` is one. Its `OnMismatch` must suspend the partition. `ExecutorConfig.OnFailure` can only stop it until a restart.
5. **`versions/faults.go`:** its stream messages and snapshot responses, for injected faults.
6. **`protocol.Version`**, above which a replica stops.

### The switch at an epoch change

`versions.NewEngine` chooses once, when the replica is created. That suffices for a network that has one implementation since genesis.
Until the switch exists, the executor of version 3 refuses to build or execute a batch of a later version, and the partition stops.

The switch can be one more `Engine` in `versions` that wraps both, so that `Replica` does not change:

- Its `Executor` converts at the batch that ends the last epoch of version 3. It then forwards to the new executor, and its `StreamProvider` to the new streams.
  `Commit` runs on the loop, so a long conversion must be offloaded, with `IsSaveBacklogFull` holding back later batches and `Build` not yet possible.
  The interfaces have no way to postpone a proposal, so that needs one more method.
- It routes snapshot messages by their first byte, so version 4 must use other kinds than `statesync`.
- It decides which version's pivot a joiner searches for. A node may learn of the switch only during the search, and its partition may not have switched yet.

## What depended on the types of versions 1 to 3

This was the state before [the engine](version-4-engine.md) existed. These hold block, proof or storage formats that callers see. Each needs its version 4 form, and not only another implementation.

| Package | Dependency | With a version 4 batch or chain then |
|---|---|---|
| `node/api` | `BlockBody` and `protocol.BlockProof`: `GetBlock`, `FindBlock`, `WatchChain`, decoded `StreamBatches`, receipts, `GetPayment`'s searches, and the proof of a chain whose latest block is no checkpoint | An error |
| | `ChannelView`: `ListOutbox`, and `GetChannels` with a sender or a recipient. Credit tracing and the admission of relayed payments use the latter. | `INVALID_REQUEST` |
| `storage/history` | The index and statements read `protocol.CertifiedBatch`. | An error |
| `storage/historystore` | `columns_body.go` follows `protocol.DecodeBody`, and has no fallback. | No segment can be encoded |
| `storage` | The page store's keys and cache use `chain.MapKind`. It is the store of versions 1 to 3, and also holds the epoch changes. | Unused, except for those |
| `protocol.FindCut`, for `ops/netstatus`, `ops/offline` and `lab/sim` | A cut follows from consumed messages and acks. | An error |
| `ledger/genesis` | It builds version 3 chains, beside the accounts file that all versions read. | Not selected |
| `node`, `node/host`, `lab/sim` | They create the `statesync.Budget`, and set `Options.Ledger`, `Delivery` and `StateSync`. | Unaffected |
| `lab/sim` | The checker, its audit and the adversaries decode and forge `protocol.Body` and `delivery.Delivery`. `mayRefuseChain` reads `storage.Savepoint`. | Needs its own model |
| `/client`, `clientlib/apiconv`, `clientlib/receipt`, `ops/cli` | They verify `chain.DecodeState`, manifest proofs, blocks and receipts. | An invalid proof |
| `ops/audit` | Its own model of versions 1 to 3 | Needs its own model |

The last column is from reading the code. Only the refusals of the executor and of `engine.UnwrapBatch` have a test.

In `node/api`, the credit index, the proofs of expiry, canonical batches, recovery reads, records, and chains without a block proof use only the common interfaces.
