# A slow restart on a full disk filled it again

**Found by** the model that reran the testers' scripts. That of [the earlier fix](full-disk-restart-uses-up-reserve.md) failed once on a saturated machine, and its output was not kept.

**Search** (measured). Starving all processes evenly did not repeat it: every run on one core, shared with up to 14 busy loops, passed. Uneven delays did.

| Delay at the restart | Result before the fix |
|---|---|
| The node is paused for 6 s after it has opened its savepoint | ENOSPC again |
| Its peers are paused for 7 s, and the archive for 10 s | ENOSPC in both restarts |
| One peer is paused | Free space fell to 8.5 MiB of 192 |

**Causes.** The wait for the archives ended for good after 5 s of wall time without a new certificate, although the node had only been paused, or had not heard from anyone.
It then restored beside its unpruned log. And while a restore looked for its pivot, the node went on fetching the batches that the snapshot replaces. Which of the two caused the first failure is unknown.

**Fix.** The stall counts maintenance intervals, and only suspends the wait: a node that learns of later batches before it has stored one waits again. A node with little space fetches nothing during
the search for a pivot, unless the partition stalls.

**Tests.** `TestWaitForArchivesOutlastsASlowStart`, `TestFullDiskFetchesNoBatchDuringTheSearchForAPivot`.

**Cost** (estimated). If the quorum needs such a node that had been cut off, payments pause for 5 s more. A node that the quorum needs while its archives are down can still fill its disk.

`TestKnownBugFullDiskIsFilledAgainIfTheQuorumNeedsTheReplica` shows what remains.

## Failed attempt: keep half of the reserve

The bug that remains (measured, on a file system of 330 MiB, with the archive and one of four validators down): the restarted node stops again with ENOSPC. Its reserve falls from 64 to 16 MiB,
and to 4 MiB after another restart. Once a stall has suspended the wait, nothing limits what the node stores.

- **Tried** in 1011c222. The wait began again when free space and reserve together were below half of `reserve_bytes`, and no stall suspended it there. In the run above no write failed.
- **Regression, found by** an independent model tester of the recent fixes. With a healthy archive that has a history store, one validator down and 22 MiB free on another, the partition halted within 30 s
  and stayed halted. With a reserve of 1 GiB it halted with 359 MiB free (both measured by the tester).
- **Cause.** Such an archive reports only uploaded batches, and uploads a segment only once a later batch has sealed it. The node waited for that report, and the later batch needed its vote.
- **Reverted,** because the old bug needs a full disk and an outage of the archives, and this halt needed neither. `TestNodeWithLittleFreeSpaceKeepsVotingBesideAHistoryStore` fails with the attempt.
- **Rejected, by reasoning.** Waiting only while too few archives report at all has the same cycle: after a committee change an archive reports nothing until it holds a batch of the new epoch.
  It also ends the wait while a returned archive is still catching up. Waiting only if a report would release a whole log segment does not exclude the cycle either, since that segment can end in the store's open one.
