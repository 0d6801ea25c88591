# The promise check on separate machines, with power loss

A model that wrote none of the product repeated [the promise check](promise-check.md) on ten virtual machines. All figures are measured.
**It found no fault in the product. One step of the upgrade failed through an error in the check, and passed in [the repeat at 6d37c6d](#the-repeat-at-6d37c6d).**
At first, each scenario ran once: `main` at 8330536, and the others at 50bb3d2. The scripts are not in the repository.

Seven validators and two archives had 4 cores each, and the clients 8. The network had 4 partitions, 20,000 chains, 4 relays and 1.5 GB of records.
One generator sent 4,500 payments/s and read from each node every 20 ms. Another sent 500/s with `--verify`. A fifth of the payments used a relay.
The seeds of `main` were 517006311 (network), 608074715 and 48597265 (loads).

## Promises and results

| Promise | Source | Check | Result of `main` |
|---|---|---|---|
| Exactly once and in order; money is conserved | P1 | The audit from genesis with `--complete-history` | 10 of 10 checks; 1,402,117 messages, none in flight |
| A power loss loses nothing that was confirmed | recovery.md | The audit. Also, without its code, each payment against the statements of all chains, and the order at both ends of each channel. | 1,169,072 payments, all credited, and 732,647 channels agree |
| A restored validator has the hashes of a genesis replay | P2 | `equal_hashes`, under load and at the end; `archive verify` on both archives | Passed |
| A crash during a restore leaves no wrong or missing page | bootstrap.md | `snapshot export` and `verify` of each such disk; no log reports corruption | Passed |
| A failed write stops the chains until a restart | P3, F2 | A full file system; `fail_stop` | Passed |
| No conflicting votes | P3 | The traces of all nine nodes, on a volume that loses no writes | 581,264 votes |
| Undelivered messages survive a mass wipe | P4, F1, F3 | Delivery is held across a wipe of 4 of 7 | 171,160 messages arrived after the release |
| Reads never go backward | P5 | `monotonic_reads`, and a second implementation that also compares across load runs | 84,654 reads |
| A node without a batch for 4 s is not ready | guarantees.md | `/readyz` 6 s after a partition | 9 of 9 |
| A retry returns the first outcome; a receipt verifies offline | guarantees.md | A random sample after the faults | 100 of 100 |
| A quorum makes progress | guarantees.md | New credits from every partition while f validators are down, cut off or paused | Within 0.8 s of the check's start |

## Faults of `main`, in order

A joiner was suspended when its log reached the stage, and then lost power. Times run from the restart until ready.

| Fault | Recovery |
|---|---|
| Power loss of one validator | 0.8 s |
| Power loss of two, then of all nine, and of all again within 2 s of their start | 1.3 to 2.7 s |
| A joiner in its first pass, at 501 MiB, and again in the resumed restore, at 1,060 MiB | 6.9 s |
| A joiner just after its first late pivot | 8.6 s |
| A joiner after its first committed partition | 3.3 s |
| A joiner within 0.3 s of becoming ready from four late pivots | 0.6 s |
| All nine, while a joiner was in the second pass of its last partition | 1.4 to 2.4 s |
| Two validators and an archive are cut off, then 3 validators from 4; clients reach all | No credit for 7.4 s, without a quorum |
| Two validators are paused for about 6 s | |
| A full disk, then a power loss | 2.4 s |
| Delivery is held, all lose power, and four return with empty disks | 4.3 to 5.1 s. No credit for 35 s, of which the check spent about 20 s verifying the old disks. |

The other power losses of all nodes stopped credits for 3.0 to 3.4 s. Only the full disk caused errors in the logs.

## The upgrade and the log's fsync

| Scenario | Seeds: network; loads | Faults | Result |
|---|---|---|---|
| `upgrade` | 798400289; 474712793, 557517245, 502826442 | All nodes of 444d282 lose power under load, with 10,872 undelivered messages, and restart on this build. Version 2 is activated while one validator is down and a wiped one restores, with delivery held. Two others then lose power, and then all. | Each node was ready from its own data within 1 s. The audit passed 10 of 10 checks, and 789,886 payments agreed with the statements. **One step failed.** |
| `buffered` | 284104224; 876171426, 163150750 | A build without direct I/O. All lose power twice, once during a two-pass restore. A joiner loses it during a one-pass restore. | Passed, with 249,238 payments |
| `nosync`, a control | 466031763; 321511074, 149037910 | The same build without the log's fsync. All lose power. | Failed, as expected: `no member's log is intact`, and `archive verify` failed. It passes with SIGKILL. |

The failed step should have wiped validator 0 and cut its power in the first pass, before the switch. It first waited for `cairn status` on that validator's machine, which had no
`api.token` after the upgrade. The command printed no report for 90 s, while payments settled. A local network with `authentication = "required"` gives the same without a token; the rehearsal needed none.
So validator 0 missed the switch with an intact disk, and no half-restored disk crossed the switch in that run. The script now copies the token.

The released load was interrupted after the power loss. Its 10,673 `sent` payments all arrived, and none of its 4,180 `rejected` ones executed. Another 2,477 were `unknown`.

## Controls

- An unsynced file on each data volume lost all of its appends in every power loss.
- An invented credit, a backward read, a wrong state hash and a second vote failed `client_results`, `monotonic_reads`, `equal_hashes` and `conflicting_votes`.
  The second implementation rejected the first two, which are the ones it checks.

## Rehearsals on loopback

These ran at 1,111 payments/s. SIGKILL drops no written data, so they show nothing about power loss.

| Scenario | Commit; network seed | Result |
|---|---|---|
| `upgrade`: all nodes of 444d282 are killed under load and restart on this build, with 3,513 undelivered messages. Version 2 is activated while one validator is down in the middle of a restore and another has just been wiped. Then two others are killed, and then all. | 8330536; 674827390 | The product's checks passed, with 79,993 payments. One control failed; see below. |
| `buffered`: a build without direct I/O; all are killed twice, and a two-pass and a one-pass restore are interrupted | acab45a | Passed |
| `nosync`: the same build without the log's fsync. It should fail under a real power loss. | 8330536; 342330501 | Passed, as expected with SIGKILL |

## Errors in the check

Each occurred in a rehearsal, and was corrected before the run on separate machines.

| Failure | Cause |
|---|---|
| Nodes were still ready 6 s after a partition | The rehearsal used the wrong host names and ignored the errors, so it cut nothing. |
| `statement --all` refused its period | The end was in the future. |
| The audit accepted the planted backward read | It was in a file of its own. The audit orders a run's reads only within one file, which audit.md does not say. |

## The repeat at 6d37c6d

Another model that wrote none of the product repeated the check with new seeds, each once. All figures are measured.
**It found no fault in the product. One seed of `test/promises` failed through an error in the test, which was [corrected later](test-changes-version-2.md#the-log-pattern-after-an-upgrade-in-testpromises).**
`buffered` and `nosync` were not repeated.

| On the ten machines | `main` | `upgrade` |
|---|---|---|
| Seeds: network; loads | 189112010; 862557321, 432003645 | 5421733; 473920362, 159264008, 848451375 |
| Failed steps; missed restore stages | 0; 0 | 0; 0 |
| Audit checks passed | 10 of 10 | 10 of 10 |
| Payments, all in agreement with the statements | 1,140,551, all credited | 387,901 |
| Reads, none backward | 73,929 | 30,977 |
| Votes, none conflicting | 370,630 | 198,614 |
| Held messages, all delivered | 195,926 after the wipe of 4 of 7 | 11,232 after the upgrade; 44,773 after the switch |
| Receipts and retries with the first outcome | 100 of 100 | 120 of 120 |

The step that had failed now ran: validator 0 lost power at 713 MiB of its restore, missed the switch, and was ready 4.0 s after its restart.
The interrupted released load left 11,023 payments `sent`, 3,714 `rejected` and 2,463 `unknown`. Every control failed as it should.
The four wiped validators of `main` were ready in 5.8 to 8.0 s, against 4.3 to 5.1 s before, and the one with the full disk in 4.1 s, against 2.4 s.
These are single runs on machines whose speed varies.

| On loopback | Seed | Nodes | Result |
|---|---|---|---|
| `test/promises`, 24 faults, extended | 829592 | 5 | Passed; 33,684 payments |
| 24 faults, stores | 840413 | 6 | Passed; 36,801 payments |
| 13 faults per build, previous (444d282) | 603273 | 5 | Passed; 26,285 payments. It drew no archive and so had no audit from genesis. The next two seeds were therefore added, together. |
| The same | 629529 | 9 | Passed; 25,328 payments |
| The same | 285963 | 9 | **Failed** at the upgrade, before the switch and this build's faults |
| The simulator | 3,000 from 387667537 | | Passed |
| `TestBenchmarksRejectDefectiveBuilds` | | | Rejected all four defects |

The [deliberate bugs](deliberate-bugs.md) have no command, and were not repeated.

### Seed 285963

`upgradeNodes` rejects `chain is unavailable` and `restoring` in any log after the upgrade. The last fault of the old build failed the saves of relay 3 on validator 0.
The old build restarted, opened savepoint 436, logged that chain as `restoring` and recovered it. The upgrade killed it within 0.6 s, before its next savepoint.
This build opened savepoint 436, logged the same line and ran the chain 49 ms later. `restoring` is the documented replay from the node's own log; a chain
that cannot be replayed opens as `refused`. The nine nodes were later restarted from their files, and the audit passed 10 of 10 checks with the complete history of 9,680 payments.

So the assertion is wrong when a failed save is the old build's last fault.

## The repeats with extents

A third model that wrote none of the product repeated the check after the in-place commit, extents, concurrent log recovery and the changes to leader choice
and failure detection. Each scenario ran once per commit, with new seeds. All figures are measured.

### At 3f596cc

The scripts were unchanged. **No step failed, and no restore stage was missed.**

| | `main` | `upgrade` |
|---|---|---|
| Seeds: network; loads | 489307256; 917102332, 67714660 | 956667982; 754672416, 782876, 415326417 |
| Audit checks passed | 10 of 10 | 10 of 10 |
| Payments, all in agreement with the statements | 1,299,284, all credited | 420,835 |
| Reads, none backward | 66,601 | 26,028 |
| Votes, none conflicting | 396,109 | 124,403 |
| Held messages, all delivered | 154,816 | 11,443; 55,312 |
| Extents of each restored validator after the power losses | 63 to 74, of 1,455 to 1,533 MiB | 64 and 72 |

The interrupted released load left 11,060 payments `sent`, 21,352 `rejected` and 2,501 `unknown`.
Two restores that resumed after a power loss took 10.5 and 12.3 s, against 6.9 and 8.6 s at 8330536 and 3.9 to 8.1 s from an empty disk. The cause was not isolated.
The slower one made a single pass for three of its four partitions.

### Additions to the check

No client had read or written a record, and no run was long enough for a scrub to dissolve an extent.
**These additions have run only on loopback, where SIGKILL drops no writes. The check has not run on separate machines since 3f596cc.**

| Promise | Source | Check |
|---|---|---|
| A restore stores record pages in extents, and marks `IDENTITY` first | storage.md | Required of each suspended joiner before its power loss |
| Records survive restores and power losses, and a confirmed write is never lost | P2, storage.md | A client reads all records of 2,000 chains from the archives. Throughout the faults it overwrites and deletes some, and compares random nodes' listings with its model. At the end it reads all of them from all nine nodes. |
| A dissolved extent is removed only once its remaining pages are durable | storage.md | `dissolve`: 30 MB in 640 chains are overwritten, with a scrub every 500 ms and no direct I/O. All nodes lose power twice, just after a removal. |
| An extent is synced before its locators | storage.md | `buffered`, and the control `noextentsync`, which omits that fsync |
| 444d282 refuses a directory with extents | upgrade.md | Its `inspect` on the restored validators of `upgrade` |

### On loopback

`main`, `upgrade`, `buffered` and `dissolve` passed their rehearsals at df34f74, and again at 44f0b83 with network seeds 404040097, 981719624, 976422542 and 133505241.
Those four had 402,410 payments, 22,574 record writes and 391,005 records in their final reads. Every run of `test/promises` below passed.

| Commit | Seed | Faults and flags | Nodes | Payments |
|---|---|---|---|---|
| a487ddb | 500322 | 24, extended | 15 | 49,252 |
| a487ddb | 301633 | 24, stores | 10 | 56,330 |
| a487ddb | 310381 | 24, broadcast | 5 | 30,637 |
| a487ddb | 676948 | 20, 5,000 customers | 8 | 71,909 |
| df34f74 with the corrected test | 285963, 641457, 842197 | 13 per build, previous (444d282) | 9, 11, 6 | 27,291; 30,084; 27,929 |
| 2b34d71 | 980912 | 40, extended, 1,500/s | 5 | 214,532 |
| 2b34d71 | 325279 | 60 of up to 600 ms, 2,000/s | 8 | 232,034 |
| 2b34d71 | 350312 | 40, 5,000 customers, broadcast; no archive, so no audit from genesis | 4 | 138,158 |
| 2b34d71 | 963807 | 30 of up to 8 s | 9 | 97,752 |
| 44f0b83 | 141451 | 24, extended | 6 | 43,905 |
| 44f0b83 | 295842 | 24, stores | 6 | 48,754 |
| 44f0b83 | 114847 | 13 per build, previous (444d282) | 9 | 28,283 |

## Not covered on separate machines

- **The fsync after direct I/O.** This power loss keeps `O_DIRECT` writes, which the batch log and restored record pages use. It also tears no 4 KiB block, and any fsync saves all creates
  and renames. So `main` tests the buffered writes, and would miss an absent fsync of the log or of a directory. `buffered` and `nosync` cover the call in `Log.Append`, but not that in `directFile.SyncData`.
- Since acab45a, nodes with 4 cores make one pass, so the repeat set `max_late_pivot_cores` on the joiners. Only `buffered` cut the power in a restore with the default setting.
- A wipe of every validator (F1), 30 of 40 (F3), corrupt snapshots, Byzantine members, rollbacks, clock steps, history stores, several nodes per validator, and every figure for speed.
- The bounds on a faulty leader's term and on throttled delivery, which need Byzantine members.

## 44f0b83 on separate machines

Two attempts, each by a checker who wrote none of the product. All figures are **measured**.

The first was void. The script's second network never started, and its last steps had no barrier, so `main` failed when the validators stopped before the final audit. Both errors were repaired.

| Scenario of the second attempt | Seed | Result |
|---|---|---|
| `main` | 638487139 | Passed, with 1,663,512 payments and no missed stage |
| `noextentsync`, a control | 117024508 | Failed, as it must |
| `upgrade` | 577590183 | **Failed**, and was not repeated |

`upgrade` found a backlog of 447 where it requires 1,000, possibly because a restart cleared the held delivery. Its record client then stopped at `quota_exceeded`, for record 400 of
one chain, seven seconds after the switch to protocol version 2. That version has a default quota, but we did not confirm that this chain had reached it. The final audit did not run, so
**the upgrade is unverified on separate machines at this commit**. `buffered`, `dissolve` and `nosync` did not run either.

## The upgrade and power loss on one machine

The scripts were lost, so a model rebuilt `upgrade` from this page. It had 7 validators, 2 archives, 4 partitions and 20,000 chains, but only 40 MB of records, no vote traces and
no record client. All nodes shared one loop-mounted ext4. A power loss shut that down without a flush, which lost an unsynced control file each time. Single nodes were only killed.
Each column ran once, and all figures are **measured**.

| Undelivered messages | 444d282 to the code before dd77aad, 1,000 payments/s | 444d282 to 44f0b83, 3,000 payments/s |
|---|---|---|
| Without a hold, on each build | 82; 126 | 282; 278 |
| Held, before and after the power loss and the upgrade | 4,291; 4,329 | 12,474; 12,574 |
| Held, after the switch, and after another power loss | 1,432; 3,836 | 4,512; 10,780 |
| Least while one validator did not hold | 9,905 | 29,507 |
| Audit with the complete history | Passed; 97,197 payments | Passed; 212,660 payments |

**The backlog of 447** is that of a network without a hold: about 95 ms of load, so 420 to 470 at that run's 4,500 to 5,000 payments/s (calculated). Neither a restart, a power loss nor
the upgrade ends a hold, also at 44f0b83, and one validator without it does not drain the backlog. So the check sampled a network on which no hold had taken effect. Which step of the lost script did that
cannot be shown. In both runs `record-400` of a large chain was declined until `chain quota` had raised the default quota.

An independent tester's checker also passed 15 power losses of all nodes, 7 of them during a restore, with 4 validators of 2 nodes each and 10,020 operations. `buffered`, `dissolve` and the controls did not run.
