# A restart on a full disk never waited for the archives

**Found by** an independent model tester of [the earlier fix](bug-full-disk-restart-uses-up-reserve.md).

**Symptom.** With the archive's report 4 s late, a restarted node stopped again with ENOSPC, beside 138 MiB of archived logs.

**Cause.** The wait read `Config.ArchiveQuorum`. Another fix had replaced that field, in real nodes only, with `CountRequiredArchives`. The test set the old field.

**Fix.** Pruning and the wait share one accessor. The tester foresaw that a working wait would halt the network if f+1 validators restarted with little space
while an archive was down, and a test confirmed that. So the wait also ends once the partition has certified nothing for 5 s.

**Tests.** `TestStartOnAFullDiskAppendsNothingUntilSpaceIsFreed`, now configured as a node is, and `TestWaitForArchivesEndsIfTheQuorumNeedsTheReplica`.

**Cost.** Such restarts pause payments for 5 s. A node that is cut off at its start does not wait, and can fill its disk again.

**Open.** The original script of the earlier fix failed once on a saturated machine: two restarts stopped again with ENOSPC, beside 101 MiB of logs. Its output was not kept,
and 11 further runs passed. The 5 s rule is a possible cause, not a shown one.
