# A slow restart on a full disk filled it again

**Found by** the model that reran the testers' scripts. That of [the earlier fix](bug-full-disk-restart-uses-up-reserve.md) failed once on a saturated machine, and its output was not kept.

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

**Cost** (estimated). If the quorum needs such a node that had been cut off, payments pause for 5 s more.

## If the quorum needs the node

**Found by** the same model, by reading.

**Symptom** (measured, on a file system of 330 MiB, with the archive and one of four validators down). The restarted node stopped again with ENOSPC. Its reserve fell from 64 to 16 MiB,
and to 4 MiB after another restart. Payments stayed halted when the archive returned.

**Cause.** Once a stall had suspended the wait, nothing limited what the node stored.

**Fix.** The wait begins again when free space and reserve together are below half of `reserve_bytes`, and no stall suspends it there. No unarchived batch is deleted.
In the same run no write failed, and payments resumed about 6 s after the archive's start, without a restart.

**Tests.** `TestReplicaThatTheQuorumNeedsKeepsTheSpaceForItsNextStart` fails without the fix. `TestReserveGrowsWithTheFreeSpaceAndNeverShrinks` covers the measurement.

**Cost** (computed). The partition pauses about 16 MiB before the failed write that would have stopped it. The free space is sampled every 250 ms, so a burst above those 16 MiB can still
fail a write. The next start then stores no batch until it has pruned.
