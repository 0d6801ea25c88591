# Tests that changed with the fixes for protocol version 3

Independent model testers who wrote none of these changes compared each with its predecessor. A changed test must be as strict
as the old one, unless that required a bug. The follow-ups were written by the reviewing model, and have had no second review.

## Strictness that was lost and restored

| Change | What was lost | Now |
|---|---|---|
| The consensus, replica and simulator harnesses keep a progress record across a wipe | No older case lost the record | The rollback of every member also runs without records. The replica harness has lost and rolled-back records again, and so has `TestSeedsWithLostProgressRecords` in the simulator. |
| The simulator switches from version 1 to 3 | Version 2 no longer ran | It also switches from 2 to 3. |
| `mayRefuseChain` records restores explicitly | A savepoint that garbage collection had left alone counted as a restore, and the record outlived a wipe | Only a savepoint above the node's own counts, and the record belongs to the disk. |
| `TestStoppedChainPinsTheLogOnlyWithoutAQuorum` has an archive, because the old test required a loss | It restarted every node | It restarts only the stopped ones. |
| `TestRecoveryIDIsComparedWithAnUnappliedBatch` has a logged batch | The refusal for a node that has not answered | `TestNoResumeBatchIsSelectedWhileANodeHasNotAnsweredTheFence` |
| `GetRecoveryLog` was exempt from the stopped-chain check of `test/answers` | It returned a stopped chain's blocks | [Fixed](bugs/recovery-log-served-stopped-chains.md), and checked. |
| `TestLateEndKeepsTheReservationOfTheNextJob` dropped the case of a node that misses the grant | The case failed: a late `end` released the next job's reservation | [Fixed](bugs/late-end-releases-next-reservation.md), and the case is back. |
| `TestDoctorAndPruneUseTheCurrentCommittee` expects validators to prove the change | No test had the advice to use a current trust root | `TestUnprovenCommitteeIsAnErrorThatNamesTheTrustRoot`, without real processes |
| `test/fuzz.sh` minimized for 1 s instead of 100 runs | Minimization counts towards a fuzzer's 5,000 runs, and could take half of them for one input. `FuzzEncodingIsCanonical` found 3 new inputs instead of 12 (measured once). | 100 runs again. The stall that caused the change was [a bug in the decoder](bugs/damaged-segment-count-stalls-decoder.md). |

## Less strict, and kept

| Change | Why |
|---|---|
| `TestValidatorsRestoredFromBackupsWaitForTheArchive` lets the archive catch up before the kill | A batch that only the validators had logged now needs a resume statement, so the old timing could require a rollback. `TestOneRecordOfALostBatchStopsEveryMember` has that case. |
| `TestNetworkLaunchesFromSeparateDirectories` waits until `doctor` has no advice | The first batches can lack the durability margin. Any other advice still fails the test at once. |
| `TestMarginSurvivesWipeOfFastestQuorum` no longer detects an ignored lock of a timeout | The test is unchanged. `TestWipedMemberVotesOnlyAfterAdoptingLock` detects that mutation. |

`StreamBatches` is exempt from the stopped-chain check of `test/answers`, as it was in f5c4ce1. It names a partition and no chain, and
returns the blocks of a stopped or refused chain from the log. The test now requires that batch to equal another validator's.
Read literally, P3 has no such exception.

## The old test required a bug

| Test | What it required |
|---|---|
| `TestRecordOfADiscardedBatchDoesNotBlockItsNode`, now `TestOnlyAResumeStatementDiscardsARecord` | That peers can outvote a progress record |
| `TestProgressFileKeepsTheLatestRecord` | That a damaged record reads as none |
| `TestHistorySignedByRetiredKeysIsRefused` | That a wiped member follows the fork. Its old steps still run, without the record. |
| `TestOneCallCannotFillASignatureCheckWithCommitteeChanges` | That unsigned changes displace others. The limit of 32 for each check is tested in the mempool. |
| `TestRevocationEndsOpenStreams` | That a token survives its removal from an invalid file |
| `TestAdminListenerRequiresCredentialsExceptForHealthAndMetrics` | That one token opens every node's admin listener |
| `TestWipeIsAdvisedOnlyIfAnArchiveCanResumeThePartition` | That a resume cannot undo a committee change. `TestResumeUndoesACommitteeChangeWhoseBatchIsLost` has the opposite. |
| `TestOpenTellsADamagedManifestFromAnInterruptedWrite` | That a damaged tail passes after a clean close. It now uses a crash. |

## As strict

The credit lookup's fixture, the retired keys' set-up, the upgrade tests, the golden digests, the model, the fakes of the audit and
of maintenance, `TestWipeKeepsTheLogOfAMovedPartition`, `TestLeaderOfALaterRoundSkipsEveryReportedChain` (its list no longer exists),
the mutation of the duplicate check, and the tests in which only a signature changed.

## What `test/promises` missed

It used verifying clients, which hide a node's wrong answer, and one node for each validator. It now also calls each node's plain API, and
`TestAnswersHoldAcrossTheNodesOfAValidator` runs two nodes for each validator (18 s, measured).

| Check | Seen to fail on |
|---|---|
| No write that was answered `NOT_APPLIED` executes | A forwarder that ignores the repetitions of a refusal; a client that ignores an abandoned attempt |
| A validator's reads are monotonic across nodes and methods | The release f5c4ce1; a forwarder that does not publish its floor; in one of two runs, one that does not record it |
| Batch streams, watches and statements are complete | A forwarder that omits messages |

The short test did not detect narrower defects, in which a node ignores only its own earlier attempt or an unconfirmed repetition, and
f5c4ce1 passed its first and third checks in one run. Their triggers, such as an exhausted response budget, are left to the tests of those bugs.
