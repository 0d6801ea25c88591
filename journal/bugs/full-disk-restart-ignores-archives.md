# A restart on a full disk never waited for the archives

**Found by** an independent model tester of [the earlier fix](full-disk-restart-uses-up-reserve.md).

**Symptom.** With the archive's report 4 s late, a restarted node stopped again with ENOSPC, beside 138 MiB of archived logs.

**Cause.** The wait read `Config.ArchiveQuorum`. Another fix had replaced that field, in real nodes only, with `CountRequiredArchives`. The test set the old field.

**Fix.** Pruning and the wait share one accessor. The tester foresaw that a working wait would halt the network if f+1 validators restarted with little space
while an archive was down, and a test confirmed that. So the wait also ends once the partition has certified nothing for 5 s.

**Tests.** `TestStartOnAFullDiskAppendsNothingUntilSpaceIsFreed`, now configured as a node is, and `TestWaitForArchivesEndsIfTheQuorumNeedsTheReplica`.

**Cost.** Such restarts pause payments for 5 s. The rule also misfired on a slow machine, which [a later fix](slow-restart-fills-disk-again.md) ends.
