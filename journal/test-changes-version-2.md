# Review of the test changes for protocol version 2

A model that wrote none of the changes read `git diff 7aa4f42 2ffae27 --diff-filter=MD -- '*_test.go' test/`.
The verdicts come from reading, except where a mutation is named. Later commits are not covered.

## Weakened, and restored

| Test | What it had lost | Now |
|---|---|---|
| protocol: `TestEachChainNeedsItsOwnQuorum` | It called `HasEnoughVotes` with unsigned votes, and no longer `VerifyCertificate`. | It checks both, for each version, phase and round. It fails with a verifier that only counts votes. |
| storage: `TestDamageBeforeLastWriteDurablyDropsVotingState` | It read only batch 3, instead of every batch within the bounds. | Each batch is correct or reported missing, a scrub agrees, and one bit loses at most one batch. |
| storage: `FuzzOpenLog` | Any log could have unreadable batches, if it listed them as missing. | Only a log that recovery reports as damaged may. |

## Changed with the behaviour, and as strict

| Test | Reason |
|---|---|
| storage: `TestLogRecoversFromFailureOfEachCall`, `TestLogKeepsAcknowledgedWritesAcrossCrashes`, `TestPruneDeletesEarlierSegmentsAndResetOnlyLaterOnes`; replica: `TestLogWriterRunsCallbacksInOrderAfterTheirWrites` | A reset keeps earlier history. The storage tests require exactly the skipped range to be missing. |
| replica: `TestReplayKeepsLogAfterAReadError` | EIO must no longer discard the log. The error lasts 3 s instead of one call. `TestDamagedBatchOfTheReplayIsRefilled` covers lasting damage. |
| replica: `TestReplayWaitsUntilAPeerSuppliesTheEpochOfTheTail` | The peers load their epochs before their start instead of after it. The assertions are the same. |
| consensus: `TestMassRecoveryWaitsForArchives` | Stricter: it also requires a resume statement. |
| consensus: `TestEachChainNeedsQuorumThatDoesNotExcludeIt` | The quorum per chain moved from the certificate to the first lock, and each first lock is checked. The case without a quorum is unchanged. |
| peer: `TestSecondLiveProcessIsRefusedUntilTheFirstStops` | Stricter: the original keeps its route while the duplicate runs, and the duplicate exchanges no message. |
| protocol: `TestSmallOrderKeysFollowZIP215ExceptTheZeroKey`, deleted | `TestNoSignatureIsValidForASmallOrderKey` has both of its cases for version 1. |
| protocol: `TestHashesCoverEveryField` | Version 1 omits exactly the three new fields, and version 2 none. A transfer has no policy. |
| clientapi: `TestTamperingIsDetected`, `TestPayrollReceiptAndStatement` | The first asks for whole blocks. The second proves one leg, and requires the refusal without `--leg`. |
| clientapi: `TestPageEndsAtItemAndByteLimits`; the relay subscribers of scenarios and promises | They raise a quota or approve a subscriber first. The workloads are the same. |
| node: `TestTuningRanges`; operations: governance and launch; netstatus: `TestAssessWipe` | The term moved to the epoch, the unknown version is 3, a launch has two archives, and logs list intact ranges. Each earlier check remains. |

## Reduced, and left so

| Test | Change |
|---|---|
| promises with `-promises.previous` | The older build skips three faults of single chains, because its admin listener refuses chain IDs as strings. It runs under its own load generator, which stops before the upgrade, so no client spans the upgrade. `TestReleasedNetworkUpgradesWithAllItsData` covers a kill under load with undelivered payments, but not data left by those three faults. Runs without the flag are unchanged. |
| clientapi's nodes | They use the default `memory_limit`, because they share one heap. No assertion changed. Measured with 32 tests at once: 1,058 MB were live, against the 768 MB at which a node with 1 GiB refuses operations. 406 MB of that were fixed buffers, about 4 MB per node, and the rest were the tests' requests and batches. After the last test 16 MB were live, so nothing leaks. |

## No change in strictness

- The leader term is set in the epoch record in sim, replica and consensus. Every explicit value is the same.
- Fixtures use valid keys, attestations, version fields and new function signatures. JSON amounts are strings.
- Helper functions moved to `test/harness`. `-promises.extended` adds faults, and exempts only the store that it damages from `checkLocalRecovery`.
- The other changes add tests, cases or fuzz seeds.

## Added tests

Each failed with its product check disabled.

| Behaviour | Test |
|---|---|
| A receipt for a version 1 batch needs `--disclose-blocks` | `TestReceiptOfAVersion1BatchRequiresDiscloseBlocks` |
| A voter's execution rejects a wrong payments root | `TestAlteredBatchIsRejected` |
| The audit reports a wrong payments root | `TestViolationsOfVersionRules` |

## The three skipped faults are restored

`fault.Rule` writes its chain as a number again, which 444d282 reads, so `-promises.previous` runs every fault on the older build.
Seed 10104 with 13 faults per build then passed (one run). Still no client spans the upgrade: this build's client needs attestations.

## Two later changes

A model that wrote neither reviewed them.

| Commit | Verdict |
|---|---|
| 517b95d, a log for the maintenance mock | As strict. No assertion changed, and four tests fail without the margin check. `TestWipeOfAnArchiveCountsNoCopyThatValidatorsMayPrune` covers a node without a log. No unit test covered a survey in which no node has one, so `TestWipeIsRefusedIfNoNodeReportsALog` was added. |
| 7227178, the voter benchmark's replay | As strict, by reading. The test is unchanged: every recorded vote must arrive within 10 s and be identical, and another partition's stream must fail. The larger skew bound removes an incidental limit of 15 s on the voter's total lag. |

## The replacement of `TestLatePivotSurvivesFaultySources`

A model that did not write 50bb3d2 found `TestLatePivotSurvivesAFaultySourceOfEachRequest` at least as strict. It keeps the seed, the state, the four faults, the 10 s limit
and every assertion. It has 28 cases instead of 8, selects a source that has a pending request, and also requires `UsedLatePivot`. `startJoiner` no longer reports all
sources as unreachable; `TestLatePivotOutlastsAnOutageOfAllSourcesAtEachRequest` does. The old test, with its old helper, passes at 6d37c6d. Measured with one mutation at a time:

| Mutation | Old test | New test |
|---|---|---|
| No timeout in the first pass; none in the second | Both fail | Both fail |
| Invalid items are counted only in the first pass; only in the second | Both fail | Both fail |
| A head's verification error is ignored | Fails | Fails |
| A page's verification error is ignored | Passes | Fails |
| A summary's verification error is ignored | Passes | Passes, but `TestSummaryMustBeExactlyThatOfItsManifestEntry` fails |

## The serving pace

The pace became a feedback loop ([why](bare-quorum.md)), so `RecordBatch` takes a batch's times instead of a flag.

| Test | Change |
|---|---|
| `TestSourceServesSlowlyOnlyWhileItsBatchesAreLate` | It reports a batch every 50 ms, from one second before the joiner starts, and timely ones afterwards. It expects the same 8 MiB/s per slot, and the same end within 1 s. |
| `TestServingRateFollowsSpareCoresAndQuorum` | Replaced by `TestServingRateFallsOnlyOnNodesThatDelayBatches`, which has its cases except the proportional rate, which is gone, and six more. |

A model that did not write these changes found both weaker. They allowed a second before the rate fell, and no longer required the full
rate a second after the last late batch. `TestServingRateFallsWithTheFirstLateBatchAndRecoversInASecond` now requires both.
The other changed tests of the store and the restore are in [the review of extents](extent-review.md#changed-tests).

## The in-place commit

Neither test had failed. They changed with [the design](in-place-commit.md).

| Test | Change |
|---|---|
| `TestVersion1BatchesEqualThoseOfTheReleasedExecutor` | The seeds, inputs and digests are the same. It adds abandoned proposals around each batch, and concurrent and retained views. |
| `TestPackedVersionsAndOneDraftMatchImmutableChains` | It applies updates to a `Resident`. It still requires that the previous version is unchanged, now both before and after `Apply`. |

## Review of the ledger, replica, node and client since 240f8b6

A model that wrote none of the changes read the changed and deleted tests of those packages, of `protocol` and of `test/`, up to df34f74.

| Test | Verdict |
|---|---|
| ledger: `TestVersion1BatchesEqualThoseOfTheReleasedExecutor`; chain: `TestPackedVersionsAndOneDraftMatchImmutableChains` | Stricter, as described above. |
| ledger: the invariant checker, `TestVoidSaveStaysVoidAfterItsSlotIsReused`; chain: the replay helper and the cold channel test; merkle: three call sites; replica: `writeRecords` | As strict. Only calls changed. |
| genesis: `FuzzReadAccounts` | As strict for every file that it accepted before. It skips the round trip of a file with the new header and no past, which has a shorter encoding. |
| genesis: `TestInvalidAccountsAreRefused`; consensus: `TestUnfitMembersDoNotLead`; scenarios: `TestCorruptLocalStoreIsDetectedAndRepaired` | Stricter: cases were added. |
| consensus: `TestRoundTimeoutReturnsToNormalSoonAfterOutages` | Its assertions are the same. Its setup now changes the leader, so nothing covered growth under one leader, and a sole member stalled on steps above 1.5 s. `TestRoundTimeoutOfASoleMemberGrowsWithItsDelays` covers that. |
| benchmarks: `TestBenchmarksRejectDefectiveBuilds` | As strict: the same defects, each with exactly one match. |
| measurements: `BenchmarkOpenChannels` and `channels.sh`, deleted; `BenchmarkCalls`, `slow_link.sh` | Measurements, which checked no promise. `BenchmarkCalls` omits JSON on a network with credentials. |
| mutations: "no duplicate check on delivery" | Slightly weaker, and left so. The same test must fail, but now at any equality assertion, because its seed decides which differs first. |

Nine mutations of the in-place commit and of the verified heads were run against `ledger` and `ledger/chain`.

| Mutation | Result |
|---|---|
| `Freeze` does not copy; a growing chain clones no pages, or only its roots; a shared state is overwritten; changed stable pages go unnoticed; an execution writes in place; its buffer is released before the commit | Each fails a test. |
| `Apply` does not check its target again | Passed. Now fails `TestApplyAfterAReloadDoesNotOverwriteTheSharedVersion`. |
| A verified head is loaded although the manifest names a later one | Passed. Now fails `TestOpenLoadsOnlyTheVerifiedHeadsThatTheManifestNames`. |

The review found no reference that outlives a commit. It found five other defects, each shown by a test that failed before its fix.

| Defect | Test |
|---|---|
| A peer could replay certified headers with arbitrary bodies, which replaced valid ones and, in descending order, bypassed the buffer's bound. | `TestOvertakenBodiesAreOutputOnceAndInAscendingOrder` |
| The round timeout of a sole member could not exceed 1.5 s. | See above. |
| Another partition's leader that always voted late added 40 ms to every batch. The new limit of one hold per 500 ms was not benchmarked. | `TestOtherLeaderThatIsAlwaysLateCausesOneHoldPerRoundTimeout` |
| A backward clock step extended that hold. | `TestBackwardClockStepEndsAProposalHold` |
| A false expiry of a transfer to a halted recipient delayed its whole confirmation group by 10 s. It can still delay those that wait for credits. | `TestFalseExpiryDoesNotMakeAnOperationWaitForTheCreditOfAnother` |

## The log pattern after an upgrade in `test/promises`

`upgradeNodes` rejected every `chain is unavailable` after the upgrade. With seed 285963, the previous build's last fault fails the saves of a relay,
so its last savepoint lacks that chain. This build then logs it as `restoring` and replays it from its own log, as the previous build does. The test was wrong.

It now asks the previous executable's `inspect` which chains each node's latest savepoints lack. For each of those it accepts one `state=restoring` line,
and newly requires that the node serves the chain. The pattern applies to every other line. A fetch from peers still fails it, because the chain is first logged as `refused`.
The faults, the time of the kill and the seed are unchanged, and `inspect` changed no file (measured by hashes).

A wait for a later savepoint before the kill was rejected, because no upgrade would then meet an unsaved chain. A first draft ran `inspect` after the
configuration had gained keys that 444d282 rejects, and so failed with seeds 285963, 641457 and 842197. All three pass now.

A model that did not write 2b34d71 reviewed it by reading the code and the manual, and ran no test. Verdict: the old test was wrong, and the replacement is as strict for this build.
`docs/internals/storage.md` (Failures) specifies the replay, and `Open` of both builds marks such a chain `restoring`. `inspect` of 444d282 opens the data read-only, and this build cannot influence its list.
An unlisted chain, a second `restoring` line, a `refused` or `stopped` chain and a restore from peers still match the pattern. A replay that never ends fails the new read.
One case is newly accepted: the test does not check that a listed chain had an injected save failure, so the previous build could list a replayable chain without cause.
That would be a defect of the previous executable, and replay would still be this build's correct response.
