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
