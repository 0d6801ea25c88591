# Changes to fault tests

A fault test that is wrong may be replaced only by one as strict. A model that wrote none of the changes in the first
table checked them against `git log -p`. A mutation is a deliberate bug that the test must detect.

| Change | Verdict |
|---|---|
| `storage`: visibility of a write that was applied but reported as failed | The first assertion was never committed, so no comparison is possible. The present one is the right property: the readable height equals the height that survives a power loss. It detects the mutation that publishes a batch before its fsync. |
| `storage`: an empty data directory | Also never committed, and the assertion cannot be identified with certainty. `TestLogKeepsAcknowledgedWritesAcrossCrashes` detects the mutation that drops `Recovered.Empty`, and every acknowledged batch and vote must survive each failed call. |
| `storage`, 513de34: no 512 KiB item in `TestPebbleStoreRecoversFromFailureOfEachCall` | **Weaker.** The assertions are the same, but it bypassed `Import` and no longer failed the writes of a large table. `TestLargeImportRecoversFromFailureOfEachCall` restores both, and also compares the value. |
| `consensus`: `FuzzHandleMessage` skips valid certificates of batches that no node has | Justified for liveness: test signatures are forgeable, and the specified result is a halt. **Weaker** for panics, since the payload was never delivered. It now is, and only the final assertion is omitted. |
| `consensus`, 9992f5a: two more faults, and a broader mutation of lock adoption | No assertion, limit or seed count changed, and the faults add schedules. The mutation now removes locks from all timeouts, so it shows that the checker detects a fork, but no longer that adoption at the fence alone prevents one. |
| `sim`, ca934f5: recovery | Stricter. Outboxes must also drain before the final payments. The wait for expiry has its own liveness timeout, so the last drain can start its timeout up to one time to live later. |
| `sim`, f6d3225: a stopped chain may be reported as stopped again | As strict. Any other state is still a violation of P3. |
| `test/harness`, 60bebc9: the audit reads retired nodes' traces | Stricter. |
| `test/promises`, 1ca5dec: fault duration is a flag | The same: the default is the former constant. |
| `test/clientapi`, 656016a; `test/promises`, 9778d63 | Cleanup and renaming only. |

## Archive tests

The author of the verdicts above made these two changes in `test/archive`. Another model had diagnosed the same two
failures before it saw the changes, and then read them. The first is as strict: the assertions are unchanged, and the flip
again hits a record. The second is as strict too: detection is still required before the next payment, and the discard
is a new assertion. In that model's failing run the corruption was found during the start, so this test does not reliably
cover a running node that stays up after it finds corruption.

| Test | Why it was wrong | Replacement |
|---|---|---|
| `TestDamagedArchiveIsDetectedAndRefillsFromAnother` | It flipped byte 23,210 of a segment whose records ended at byte 8,640 (measured), so it damaged only padding. | It flips the byte at a third of the records. |
| `TestValidatorAndArchiveRebuildACorruptStore` | It polled for the corruption marker. A node that finds corruption while starting now discards the store, marker included, at once. | It waits for the marker or the discard, and in the end also requires the discard. |

## `TestForgedOwnerSignatureIsNeverCertified`

After 345c82d its coverage assertion failed for 5 validators. No guarantee was violated. The case needs the forged
signature to be checked by a half without which the other members make a quorum, and the test drew both the Byzantine
members and the operation digests at random. With 5 members, 8 of 10 seeds never reached it (measured). The commit only
changed the order of events, and so the draws.

The replacement puts the Byzantine members and every operation in one half, and requires the case in each run instead
of once per committee size. It reached the case in 120 of 120 runs, and it detects the mutation that removes the
per-half rule from `HasEnoughVotes` (both measured). The six former runs remain, with their safety assertion, as
`TestForgedOwnerSignatureInARandomHalfIsNeverCertified`.

## `TestHistorySignedByRetiredKeysIsRefused`

It timed out once in its setup. It gave the fork the joiner's address while the joiner still ran with its real history.
The logs show a retired node reloading the address and learning the four committee changes 7 ms later (measured), which
correctly ended the fork. The test now stops the joiner first. No assertion or timeout changed.
A model that did not write the change read it and found it as strict.

## Check of the forgery and corrupt-store replacements

A model that wrote none of these changes read them and ran the mutations (measured, one run each, at d38250d).

| Change | Verdict |
|---|---|
| `internal/sim/split_test.go`, d64d9df | Stricter. The case must occur in every run. Without `byzantineHalf` the simulator makes the same draws, so the six former runs are unchanged. Both tests detect the removal of the per-half rule. |
| `test/scenarios/corruption_test.go`, d38250d | Stricter: the node must recover without a restart. The removed "stopped until restart" assertion now applies only after a failed write, and has its own test, which fails if `HasFailedWrite` returns false. |
| `test/archive/store_test.go`, d38250d | Stricter: the discard must precede the next payment, without a restart. `WaitUntilReady` fails if the process has exited, which replaces `IsRunning`. |

With `maxRepairs = 0`, only the new `TestRunningNodeRepairsItsCorruptStore` fails. The two older tests recover through
the repair at startup, so no test is known to cover the repair of a running archive. The new test has since been
extended to corrupt the archive too.

## Nodes that share the process of `test/clientapi`

`TestJSONAndPlainGRPC` was once refused with "the live heap is 836 MiB" (measured). A starting node allocates 13 regions
of 64 MiB, or 832 MiB, to request huge pages, and then frees them. In production it serves nothing until then, but here
the nodes of other tests measured the same heap. These nodes no longer request huge pages. No assertion changed.

## Changes from 2553d8b to c8e1e76, and 9e78314

A model that wrote none of these changes, except one function in `worker/harness_test.go`, read the diff of every existing test file and of the simulator, apart from the
timing programs in `test/measurements`. No seed, timeout or limit of an assertion changed. Two workloads became weaker, and both were restored.

| Change | Verdict |
|---|---|
| `sim`, 896caff: one restore slot on every node | **Weaker.** No simulated node restored two partitions at once any more, as production does. Since 28e780b every other node restores all at once. |
| `delivery`, 28e780b: `TestCheckpointedBacklogIsSentAboutOncePerBatch` with 5,000 channels of one message instead of 20 of 500 | **Weaker.** The order of retries no longer mattered. Both workloads now run. |
| `test/clientapi`, 9e78314: no huge pages | As strict. No assertion concerns them, and the tests with one process per node keep the default. |
| `delivery`: `deliverPayments` deletes the log before a delivery through a checkpoint | As strict. Retries now prefer the log, so the evidence tests need this to get a checkpoint proof at all. |
| `delivery` fixture: batch size, interval and log retention are fields | The same. The defaults are the former constants. |
| `api`: `TestBlockWithInvalidVotesIsLeftToAnotherNode` became `TestCertificateWithInvalidVotesIsLeftToAnotherNode` | The same forgery and assertion, for four kinds of response instead of one. It calls the encoder, one level below the former entry point. |
| `nodepool`: a `PRUNED` answer fails over to the archive | The documented behavior changed. The assertion is as exact. |
| `consensus`: `TestScheduleSpreadsPartitionsEvenly` takes the first of the choices | The same for the schedule. From 10 members on, the actual leaders can be less even, and no test bounds that. |
| `history`: generated chains have links and checkpoints | Stricter. Statement entries are compared too. |
| `test/archive`: the discard message must name the store | Stricter. |
| `sim`: reads also go through `PeekChain`; `statesync`: restore slots must be released | Stricter. Neither adds a random draw to the test. |
| `test/archive/snapshot_test.go`, `test/clientapi/commands_test.go` | Added assertions. |
| `test/operations/deploy_linux_test.go`, `test/scenarios/disk_linux_test.go`, `offline/offline_test.go`, `worker/harness_test.go` | Setup moved to helpers, with the same values. |
| `consensus/node_test.go`, `delivery/service_test.go`, `eventloop`, `offline/archive_test.go`, `replica`, `statesync` fixtures, `sim/faults.go` | New signatures, one flush and one counter. |
| `sim/committee.go`: the operator no longer waits for a retired node to recover, after seed 20011817 failed | The test was wrong: a retired node never becomes ready, so the change was never submitted. As strict: no check or timeout changed, and the seed is now a regression seed. Without the change, the seed ends with every node ready and the newest one retired. With it, the seed detects the mutation that drops this committee change. |

## Changes after 4073b54

A model that wrote none of these changes, except the last row, read the diff of every existing test file and of the simulator, apart from the
timing programs in `test/measurements`. No seed, timeout or limit of an assertion changed. One workload became weaker, and was restored.

| Change | Verdict |
|---|---|
| `sim`, 1d74426: half of the seeds broadcast their votes | **Weaker.** Those seeds of `TestSeedRange` no longer ran with votes through the leader. Since 3a9e9d0 they run both ways, as the regression seeds do. The new draw is the scenario's last, so it shifts no other. Seeds 0 and 1, which the forgery and checker tests use, draw no distant node (measured). |
| `sim`: `forgesWithoutSplit` | The same by default. It adds a test of the exemptions. |
| `consensus/checker_test.go`: a quorum of broadcast prepare votes counts as a lock | As strict. A member may now hold a lock that it never sends, and the rule applies only to votes with several recipients, which no earlier test sends. |
| `consensus/node_test.go`: every certificate that a node outputs is checked for a fork | Stricter. |
| `consensus/cluster_test.go`, `replica/harness_test.go`: delays, round trip times and committee size | The same. The defaults are the former values, and no random draw was added. |
| `worker/harness_test.go`: a restart replays through `ReplayTail` | As strict. It follows the product, and the crashes and assertions are unchanged. |
| `chain`: each checkpoint and each step of the model also replays the chain's run | Stricter. |
| `api/read_test.go`: the loop may make no store read, instead of one | Stricter. |
| `api/fingerprint_test.go`: a send time before the ring gives no candidates | The behavior changed. The assertions are as exact, and cover both sides of the boundary. |
| `protocol`: `TestPartialBodyOmitsExactlyTheSelectedChains` was deleted; `storage/prefetch_test.go` expects no heads | Those features were removed. `scan_test.go` and the fuzz target cover the scan that replaces the first. |
| `localnet`: the test of reserved ports | Moved to `ports_test.go`. |
| `merkle/map_test.go`: two more actions in the model | The former actions and their ranges remain. |
| `client`, `codec`, `history`, `protocol/extract_test.go`, `storage/log_test.go`, `test/clientapi` | Added assertions or tests. |
| `delivery` and `statesync` fixtures, `chain/snapshot_test.go` | New signatures. |
| `test/promises`, 48e56c6: `GetChains` readers, receipts, statements and two flags | Additions with their own random streams. The payments, faults and earlier assertions are unchanged. |

## The simulated operator and Byzantine nodes

Seed 50000040 reported no recovery, although every honest node was ready. Before it submitted a committee change, the operator waited for the newest
node, which was Byzantine, wiped, and dropped the messages that name the current epoch. The test was wrong, and the operator now waits for no Byzantine node.
A model that did not write the change read it and found it as strict: the change is submitted in more cases, and no check or timeout changed.

## Refunded payments in a merchant's statement

Seed 8808 of the promise check reported unexpected rows in a statement. A new check had made payments that the merchant refunded, outside the recorded history, so the test was wrong.
It now expects exactly those rows too. A model that did not write the change read it and found it as strict.

## A credit and a refund in one channel

`TestCreditIsIndirectIfItDependsOnAnotherValidator` failed once on a busy machine, and its error text was lost. A delay of 5 s before its last call made the same assertion fail. One payer made both
payments, so one channel had a credit and a refund. Once the credit had left the node's index of recent batches, the answer was `OUTCOME_UNKNOWN`, as designed: only the blocks tell the two apart.
The test was wrong. Each payment now has its own payer, the assertions are unchanged, and it passes with that delay too.

## The cold map of channels

A model that did not write 5514ad8, the commit that adds `ExecuteCertified`, or 41dfc6f read their changes to existing tests. All mutation results are measured.

| Change | Verdict |
|---|---|
| `chain/replay_test.go`: replay reads each recent page once, instead of each stored page | As strict. The behavior changed, and the exact count now also forbids reading a cold page. It detects the mutation that does not retain a page. |
| `chain/packed_test.go`: every other step trusts sequences | The assertions are the same. About half of the steps now take the new path instead of a voter's, which is still covered: it detects the mutation that makes a packed voter ignore the cold map. |
| `worker/cache_test.go`: the budget test has 10 chains and 100 KiB, instead of 100 and 1 MiB | As strict. The budget per chain is 2% lower, and the reference must still exceed it. It detects the mutation that never releases recent pages. |
| `worker/cache_test.go`: `TestLargeChainKeepsItsPagesOnlyWhileMostOfThemChange` was replaced | That policy was removed. The new memory bound is a tenth of the old one, and it detects the mutation that releases nothing after a save. |
| `storage/partition_test.go`: `Read` instead of `ReadPage` | The same: the former `ReadPage` was exactly that call. |
| `test/clientapi`, 41dfc6f: one payer for each payment | As strict. Both routes and all assertions remain, and `OUTCOME_UNKNOWN` is the specified answer for the former workload. The original error text was lost, so that cause is likely but not proven. |

These mutations passed every earlier test of the packages in which they were tried.

| Mutation | Tried in | Now detected by |
|---|---|---|
| A voter trusts the sequences of a proposal | `replica`, `worker`, `sim` | `TestVoterAndArchiveCheckTheSequenceOfAColdChannel` |
| An archive trusts them | `replica` | The same test |
| A move ignores a transient read error | `chain`, `worker` | `TestFailureOfEachReadOfChannelsIsReported` |
| A page buffer returns to its pool before it is read | `chain`, `worker` | `TestConcurrentReadersOfColdChannelsShareNoBuffer` |

The simulator's chains have at most 10 channels. Its 12 default seeds detect a move that drops fields, but not a wrong child of a branch page or a wrong move cursor.
A temporary build with pages of 40 bytes, moves of 3 channels and a substitute page cache of 60 entries passed seeds 1 to 600, and 1001 to 1800 with compressed pages.
`TestChannelsSurviveFailedSavesCrashesAndRepairs` covers cold maps of several pages under faults, with the real cache and without.
