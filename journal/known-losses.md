# The known losses and wrong answers of 0e0bb7a

The README of 0e0bb7a listed 13 ways to lose data and 7 wrong answers, and later ones listed three of those. Each is fixed on protocol version 4, or is
[shown to be unavoidable](recovery-limits.md) and stated in the [guarantees](../docs/guarantees.md#limits). The test of a limit shows the loss.

## Lost data

| | Entry | Result | Tests |
|---|---|---|---|
| 1 | All voters of a batch without the durability margin are wiped. | Limit: no copy exists. | `mass_wipe_loses_confirmed_payment.py` |
| 2 | Images of every machine, or of more than f, continue silently. | Limit: it looks like a power loss. The supply is conserved. | `TestLimitImagesOfEveryMachineContinueSilently`, `TestLimitImagesOfAQuorumContinueWhileTheLastMemberIsDown`, `TestSilentUnevenRollbacksCannotChangeTheSupplyOfVersion4` |
| 3 | A partition that starts 30 s late changes the supply. | Fixed: no wait expires. | `TestPartitionOnItsImagesWaitsForAnotherThatStartsLate` |
| 4 | A second restart accepts a store that ends an epoch. | Fixed | `TestSecondRestartRefusesAStoreThatEndsAnEpoch` |
| 5 | An unreadable segment, or committee change, hides a rollback. | The segment is fixed. The change is a limit: no known committee verifies those batches. | `TestRestartDuringAnOutageKeepsAStoredEnd`, `TestLimitUnreadableCommitteeChangeHidesTheLaterBatchesOfAStore` |
| 6 | An old or faulty member vouches for an archive's uneven ends, which changes the supply. | Fixed by the cut check, which trusts no witness. Version 3 keeps the faulty member. | `TestValidatorsRestoredWithoutRecordsEndAnUnevenArchiveAtOneCut`, `TestFaultyWitnessOfAnArchivesUnevenEndsCannotChangeTheSupplyOfVersion4`, `TestNoMixOfRollbacksAndLateStartsChangesTheSupply` |
| 7 | The sole founder returns to an image. | Limit. A genesis now needs four members. | `TestSoleFounderCannotDetectAMachineImageWhileIsolated`, `TestGenesisNeedsFourValidators` |
| 8 | Others confirm payments while the damaged partition is down. | Limit: it looks like an outage. | `TestLimitPartitionConfirmsPaymentsThatALaterResumeDiscards` |
| 9 | A certificate without its batch lets the others run. | Fixed: witnesses | `TestSurvivorThatLacksOneBatchDoesNotVouchForIt`, `TestMembersWithoutRecordsRefuseACertificateWithoutABody`, `TestRestartedSurvivorDoesNotVouchForACertificateWithoutABody` |
| 10 | Wiped members forget an expired statement. | Fixed: generations. Version 3 keeps it. | `TestWipedMembersLearnEveryCertifiedStatementFromOneNode`, `TestMembersDoNotVoteWithoutTheStatementOfTheirGeneration` |
| 11 | A statement gives up a batch that survives only as a lock. | Limit: the lost quorum may have certified another. | `TestLimitStatementDiscardsTheLockedBatchOfAWaitingPartition` |
| 12 | A missing mount counts as a copy. | Fixed: `archive init-store` | `TestEmptyMountPointIsNoCopyUntilItIsInitialized` |
| 13 | A private key is accepted as an owner. | Fixed: public keys have a prefix. | `TestGenesisRefusesAnOwnerThatMayBeAPrivateKey` |

## Wrong answers

| | Entry | Result | Tests |
|---|---|---|---|
| 1 | A node keeps a forged committee change if its nodes file lists that too. | [Fixed](bugs/forged-committee-change-is-served.md). Limit: until it reaches over a third of its listed validators. | `TestNodeWithAForgedCommitteeStopsServingAlthoughItsNodesFileListsThatToo` |
| 2 | One member lowers the position of a forwarded read. | Fixed: [nothing is passed on without a proof](one-rule-for-reads.md). | `TestHostNamesOtherNodesForAnAnswerWithoutAProof` |
| 3 | An archive's statement rows are passed on unchecked. | The same | The same, and `TestPrunedStreamFailsFinallyOnlyIfNoNodeMayHaveItsHistory` |
| 4 | A forwarded timestamp, advice or proof comes from one node. | The same | `TestStaleNodeProvesOrRefusesEveryMethod`, `TestOneMemberCannotAlterForwardedHistory` |
| 5 | One node omits a checkpoint from a forwarded watch. | The same | `TestNodeAsksOnlyItsValidatorsHost`, `TestStaleNodeProvesOrRefusesEveryMethod` |
| 6 | A direct payment overtakes one through a relay. | Fixed for a relay's own payments, on versions 3 and 4. Limit: order across routes. | `TestRelaysDirectPaymentDoesNotOvertakeItsPaymentViaItself`, `TestStoppedRelayDelaysOnlyItsOwnRouteAndEachRouteKeepsItsOrder` |
| 7 | A misled archive serves a backdated fork below a gap. | Limit: an honest archive with that gap looks the same. | `TestLimitArchiveServesABackdatedForkBelowBatchesThatNobodyHas` |

Two tests of recovery still expect a bug, both in one partition's voting machine without tips or generations, as in version 3:
`TestKnownBugFaultyMemberVouchesForAnArchivesEnd` and `TestKnownBugWipedMembersForgetAStatementThatHalfOfTheDataHoldersLack`.

A loss that was found later, the [rollback of the only archive](recovery-limits.md#the-rollback-of-the-only-archive), is fixed where the pruned batches have used no lost one, and otherwise a limit.

## The supply under mixed failures

All measured on version 4, with no violation.

| Check | Size |
|---|---|
| `make model`: the fence and the margin of one partition | 23 searches, up to 16 million states |
| The model of two partitions, in package `recovery` | 43,508 states |
| The simulator's 16 fixed disasters, with one and two nodes per validator | 600 runs, from seed 453000 |
| Two drawn disasters in a row, with two nodes per validator and a resume whenever the network demands one | 600 seeds from 452000, with 669 resumes |

After the cut check's last changes, the 23 searches passed again. So did 80 more drawn seeds and 20 for each fixed disaster, from 910000, and 40 runs with a faulty witness.

The simulator has no history stores. An archive that lacks the last batches stands for an unreadable one, and the process tests in `test/archive` cover real stores.

## Size

Measured with `wc -l`, without tests, at 0e0bb7a and at this entry's first commit.

| Part | Files, under `internal/` | Before | After |
|---|---|---|---|
| The rule | `recovery/*` | 0 | 614 |
| Fence | `replica/consensus/`: `fence`, `fence_input`, `progress`, `progress_witness`, `witness`, `stored_tip`, `history`, `resume`, `resume_holders`, `generation` | 1,452 | 1,586 |
| Replica | `replica/`: `fence`, `discard`, `record_check`, `siblings`, `running_partitions`, `recovery_*`, `batchlog/discard`, `streaming/tip` | 896 | 1,320 |
| Cut and statements | `protocol/`: `cut`, `cut_acks`, `discard`, `resume`, `generation` | 595 | 872 |
| Node | `node/`: `launch`, `resume`, `resume_resubmit`, `api/recovery`, and the client's `recovery` | 917 | 935 |
| Commands | `ops/`: `netstatus/resume*`, `cli/resume`, `cli/lost_disk`, `governance/resume`, `audit/resume`, `offline/archive_recover` | 1,306 | 1,382 |
| Stores | `storage/discard`, and `storage/historystore/`: `discard*`, `recoveries*`, `applied_cut` | 715 | 847 |
| **Recovery** | | **5,881** | **7,556** |
| **Forwarding** | `node/api/`: `route`, `floor*`, `forwarded_*`, `denial`, `survey`, `other_nodes`, `own_host`, `proven*`, `position` | **2,221** | **1,121** |

Recovery was meant to shrink, and has grown by 1,675 lines. Of those, 735 are in the files of the cut check and the generations, which were added beside the earlier mechanisms.
The timers and exemptions that the rule replaced are gone. Each remaining candidate was read, and is still needed:

| Candidate | Needed by |
|---|---|
| The majority of data holders (84 lines), and the gossip of statements | Version 3, and version 4 until a batch has the generation |
| The search for a cut (527) | Both versions. Tips show that a cut is inconsistent, and not which earlier one is consistent. |
| Witnesses and stored ends (73) | Version 3, for the supply. In version 4 they keep a lost batch from being given up silently. |
| The record check (238) | Both. It finds a replaced batch of the node's own partition, which no stream need show. |
| The answer of the previous wire version (25) | The rolling upgrade from 0e0bb7a |
| Resubmission (79) | Both, after a crash during a submission |

A second pass closed two windows of the cut check and the gap of a rolled-back archive, and merged the survey's four ways of counting members. Recovery then had **7,811** lines by the same
count, and 27 more in `ledger/v4/partition/saved_streams`. Forwarding had 1,125. It looked for logic that the node, the simulator and `cairn resume` repeat, and found none: the node calls the command's
survey, and the simulator `FindCut`. The code that only versions 1 to 3 need must stay while their stores open, and is an estimated 200 lines.

Even deleting all of those would leave more than before. No tool matches the text of an error: a search of the non-test code for comparisons with error texts found only two that suppress a repeated log line.
