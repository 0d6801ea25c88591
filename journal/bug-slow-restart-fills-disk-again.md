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

**Cost** (estimated). If the quorum needs such a node that had been cut off, payments pause for 5 s more. A node that the quorum needs while its archives are down can still fill its disk.

`TestKnownBugFullDiskIsFilledAgainIfTheQuorumNeedsTheReplica` shows what remains.
