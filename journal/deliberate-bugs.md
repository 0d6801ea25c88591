# Deliberate bugs, and the tests that detect them

A passing fault test proves little until it has been seen to fail. Each bug below was applied alone to a copy of the
tree. The default tests of `sim`, `consensus`, `chain`, `worker`, `delivery`, `statesync` and `merkle` then ran, and for
five bugs one test of `test/scenarios` (no package name below), with its timeout cut from 120 to 25 s. All results are
measured, in one run each. The table names the most direct failures, not all of them.

| Bug | Edit | Tests that failed |
|---|---|---|
| No outbox rebuild | `worker.Open` loads none of the chains with unfinished messages | `TestUndeliveredPaymentsSurviveRestoreOfEveryValidator`, which is the demo ("rebuilt 0 outbox messages, expected 4000"); `worker.TestOpenRebuildsOutboxesWithoutOldBatches` |
| No fence for votes | `updateFence` passes the fence as soon as it is established | `consensus.TestWipedMemberDoesNotVoteForConflictingProposal`, `consensus.TestRandomSchedulesAreSafeAndLive`; `sim.TestSeedRange` (seed 8, conflicting votes) |
| No fence for reads | `CanServeReads` ignores the fence | `TestRolledBackValidatorsNeitherSignTwiceNorServeALowerHeight` (batch 120 after 190); `consensus.TestNetworkWaitsForSignersOfBareQuorum`; `sim.TestSeedRange` (seed 11, P5) |
| No lock adoption: locks are ignored | `handleTimeout` drops the sender's lock | `consensus.TestRandomSchedulesAreSafeAndLive`, `consensus.TestMarginSurvivesWipeOfFastestQuorum` |
| No lock adoption: no wait for locks | `adoptLock` does not need a sufficient set of timeouts | **At first none.** Now `consensus.TestWipedMemberVotesAtItsFenceHeightOnlyAfterAdoptingALock` |
| A vote before its fsync | `processOutput` sends without `runWhenDurable` | `sim.TestSeedRange` (seed 1, "sent before its batch was durable"), `sim.TestSeedsThatFailed` |
| No snapshot check | No hash comparison in `DecodeHead` or `decodePage` | `TestJoinerRefusesCorruptSnapshotUntilAnHonestSourceExists`; `chain.TestEveryByteOfAHeadIsVerified`; `statesync.TestRefusedChainIsNamedAndDelaysNoOther`; `merkle.TestVerifyPageChecksEveryRefField`; `sim.TestSeedRange` (seed 7) |
| A worker continues after a failed write | `finishSaves` treats a failed save as stored | `TestFailedSaveStopsOneChainWhichGetsEveryPaymentAfterRestart`; `worker.TestFailedSaveStopsOneChainUntilRestart`, `worker.TestFaultyNodeConvergesWithReference`, `worker.TestRestartIsConsistentAfterFailureOfEachCheckpointWrite` |
| No duplicate check on delivery | `consumeMessage` accepts a sequence number that it has consumed | `chain.TestMoneyIsConservedAndEverythingAppliesOnceAcrossRestores`; `delivery.TestLostAckIsEmittedAgain`, `delivery.TestEveryPaymentArrivesOnceUnderRandomFaults`; `TestKillingAllNodesAtOnceLosesNoConfirmedPayment` (7 payments not credited) |

## What the exercise showed

- A node takes the lock of every timeout that it happens to receive, so it nearly always has the right lock without
  waiting for one. No random schedule therefore detected the missing wait. The new test drops the timeouts to a wiped
  member, lets timeout certificates move it past its fenced rounds, and requires that it does not vote.
- The simulator's default seeds detected four of the nine edits. They passed with no outbox rebuild, with both lock
  edits and with the worker that continues. With no duplicate check they did not finish within 150 s. The directed tests
  are not redundant with the simulator.
- Only the simulator detected the vote before its fsync. A test on real processes is unlikely to, because SIGKILL
  does not discard a completed write.

## One command

Edits that were applied manually could not be repeated after the ledger and the storage were rewritten. `make mutations` now compiles 22 substitutions through
`go test -overlay`: the nine above, the five that a review found undetected, the two stalls by Byzantine members, the voter-index crash, the halt of a locked batch, and a term
that outlasts its slot. The snapshot check, the receipt and the second stall have two each. All 22 are detected (measured).

| Choice | Reason |
|---|---|
| A regular expression per package, not a patch | It survives a moved or renamed file. An ordinary test of 0.1 s fails when it no longer matches. |
| One build per bug, not one with a switch | Most edits change a condition, which an inserted statement cannot. |
| Each names one test and a pattern for its output | One substitution at first failed in 0.4 s, we infer from an unused import. An exit status alone would count a compile error as a detection. |

No simulator test covered the halt of a locked batch, because healing restarts the stopped chain before progress is required.
`TestOtherChainsSettleWhileAChainIsStoppedInABareQuorum` requires it while the chain stays stopped, and fails with the old rule in its first seed.
