# Faults that other ledgers shipped, and their tests

Each row restates a public bug report as a scenario. The numbers are GitHub issues or pull requests. They were taken
from the project's requirements; the reports themselves were not opened. Tests without a package are in `test/scenarios`,
on real processes. The others are under `internal/`.

| Source | Scenario | Tests |
|---|---|---|
| linera-protocol 6599 | Pay, ack, checkpoint, restore, pay again | `TestRetryNeverPaysTwiceAfterEveryValidatorIsRestored`, `chain.TestMoneyIsConservedAndEverythingAppliesOnceAcrossRestores` |
| linera-protocol 6551 | Every field on a restored node and on a genesis replay | `TestValidatorWipedUnderLoadEqualsArchiveAndVotes` |
| linera-protocol 6792 | A restored node is the only source of the next | `statesync.TestRestoredNodeIsTheOnlySourceOfTheNext`, `TestRetryNeverPaysTwiceAfterEveryValidatorIsRestored` |
| linera-protocol 6799 | One payment, a long outage, no more traffic | `delivery.TestPaymentArrivesAfterALongOutageWithNoFurtherTraffic`, `TestPaymentArrivesAfterRecipientPartitionMissesThreeCheckpoints` |
| linera-protocol 6776 | Eviction and reload during a delayed save | `ledger.TestEvictionDuringDelayedSaveKeepsOneSlotAndLosesNoUpdate` |
| linera-protocol 6053, 6508 | A write is applied but reported as failed | `TestRestartIsConsistentAfterEachKindOfFailedWrite`, `worker.TestRestartIsConsistentAfterFailureOfEachCheckpointWrite`, `storage.TestLogRecoversFromFailureOfEachCall`, `storage.TestPebbleStoreRecoversFromFailureOfEachCall` |
| linera-protocol 6090 | The client cancels as the write commits | `TestCancellationAroundTheCommitLeavesMemoryAndDiskEqual` |
| linera-protocol 6465 | 900 recipients stay undeliverable | `worker.TestBytesWrittenPerBlockDoNotGrowWithUndeliverableBacklog`, `delivery.TestRetryTrafficDoesNotGrowWithTheBacklog` |
| linera-protocol 6790 | Chains are refused during a bootstrap | `statesync.TestRefusedChainIsNamedAndDelaysNoOther`, `TestJoinerRefusesCorruptSnapshotUntilAnHonestSourceExists` |
| hermes 1890 | A source withholds part of the unfinished record | `statesync.TestWrongUnfinishedRecordIsRefusedUntilAnHonestSourceExists`, `chain.TestMissingPageIsAnErrorAndNeverAShorterOutbox` |
| hermes 2155 | A recipient misses three checkpoints, with pruning | `TestPaymentArrivesAfterRecipientPartitionMissesThreeCheckpoints`, `TestRelayWithPendingEventsCheckpointsAndDeliversThemAcrossRestore` |
| nearcore 1348 | An unfinished record with an entry too few or too many | `statesync.TestWrongUnfinishedRecordIsRefusedUntilAnHonestSourceExists` |
| nearcore 14759 | A download lasts three checkpoint intervals | `statesync.TestDownloadOutlastsThreeCheckpointIntervalsUnderItsLease` |
| solana 19445 | The first source is throttled | `statesync.TestOtherSourcesTakeOverFromASlowOne` |
| go-algorand 1488 | The joiner is killed near the end | `statesync.TestJoinerKilledNearTheEndFetchesOnlyWhatIsMissingOrChanged` |
| cometbft 1077 | A crash at each write of a restore | `statesync.TestRestoreFinishesAfterACrashOrFailureAtEachWrite` |
| substrate 5633, avalanchego 4517 | A full disk, then a restart with 0.1% free | `TestNodeOpensAndPrunesWithAThousandthOfItsDiskFree` (needs permission to mount), `storage.TestOpenReleasesReserveBeforeItsFirstWrite` |
| prysm 7076 | Vote, lose the disk, get a conflicting proposal | `consensus.TestWipedMemberDoesNotVoteForConflictingProposal` |
| tigerbeetle 2767 | A bare quorum, one signer wiped, the others cut off | `consensus.TestNetworkWaitsForSignersOfBareQuorum` |

Bytes per block are logarithmic in the backlog, not constant. Measured with a checkpoint after every one-payment block:
5,507 bytes at a backlog of 900 messages, and 7,510 at 18,000.
