# Tests that failed without a proven cause, or were weakened

**Found by** a model that listed the open items of the journal. All runs below are measured.

| Item | Cause | Change |
|---|---|---|
| ["Address already in use"](../test-networks.md) | The registry of reserved ports was below `TMPDIR`, so runs with different values chose the same ports. `make mutations` sets its own. | The registry is in `/tmp` wherever that is writable. `TestNetworksWithDifferentTemporaryDirectoriesReserveDistinctPorts` fails without that. The logs of the two original failures are lost, so this is a cause, not provably theirs. |
| The mutation "no duplicate check on delivery" accepted any failed equality | Its test is randomized | It now needs one assertion of the directed `TestDuplicateDeliveryIsCreditedOnce`. The randomized test is unchanged. |
| No replica test of the signatures of a chain that is repaired before the vote | | `TestChainThatIsRepairedBeforeTheVoteNeedsValidSignatures`. A new mutation removes the check, and a forged payment is then certified. |
| `TestMarginSurvivesWipeOfFastestQuorum` no longer detected "the lock of a timeout is ignored" | By reading, the lock that now accompanies a fence answer covers its case | The mutation needs `TestWipedMemberVotesOnlyAfterAdoptingLock`, which then sees a conflicting vote. The other 21 mutations were detected as before. |

Three other tests had [earlier](../test-changes.md) [fixes](../voter-benchmark.md) and [diagnoses](../resume.md), and were only repeated on a machine with a load average above 70. No run failed:
`TestCreditIsIndirectIfItDependsOnAnotherValidator` 25 times on 2 cores, `TestVoterVotesOnARecordedStream` 5 times on 2, and
`TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost`, which repeats `archive recover`, 5 times on 4. That does not prove the causes of their original failures.

## Failures on two overloaded cores

Each failed once while other networks or test binaries shared its two cores. No limit was changed.

| Test | Failure | What is known |
|---|---|---|
| `TestHistoryStoreIsVerifiedByPeriod` | `archive verify` exceeded 2 minutes | It advanced throughout. The same store later took 5 s, with 3 s of CPU time. |
| `TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost` | The recovery discarded no batch of partition 0 | The test assumes that the two deleted segments hold debits that partition 0 has stored as credits. A load that has ended, or late uploads of partition 0, would break that. Neither is proven. |
| `TestLogOfAStoppedChainFillsTheDiskAndARestartPrunesIt` | The disk was not full within 2 minutes | It was full after 120.1 s. That time depends on the rate of the load. [Fixed since](../tests-on-two-cores.md). |
| `TestResultsAreConfirmedInGroupsWhenABlockTimesOut` | 1,008 lookups, expected fewer than 64 | By reading, lookups follow a group confirmation that fails, or a download that fails with another error than a timeout. The run has no record of either. |
