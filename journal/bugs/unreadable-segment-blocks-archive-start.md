# One unreadable segment kept an intact archive from starting

- **Found by** an independent model tester of the fix to [the outage at the start](store-outage-at-start-changes-supply.md), which caused it.
- **Symptom.** An archive was down during a committee change, and bit rot in MinIO made one segment that it had missed unreadable. It answered no peer until another archive's scrub
  rewrote the object. A restart of every validator waited with it.
- **Cause.** The fork check's failed read counted as an outage of a store that is known to be ahead, and that wait had no end.
- **Fix.** After two searches that read the last segment of every partition and fail only in a fork check, the archive starts with all of its old logs. Its fence answers carry each
  partition's last stored certificate like a recorded one, until it learns of that height. Members that have the batch are unaffected, and the archive catches up from its peers.
  Members that lack it refuse to continue, and `resume propose` asks for a restart of the archive.
- **A wrong guess.** That alone let the rolled-back members continue without a statement after that restart: they learned the certificate before the archive's next answer.
  The [witness rule](restored-validators-adopt-uneven-archives.md) now counts a reported batch like an answer at its height, once that height is known.
- **Tests.** `TestUnreadableSegmentDoesNotBlockARestart`, `TestUnreadableSegmentDoesNotHideARollbackOfEveryMachine`, `TestUnreadableSegmentEndsTheWaitOnlyIfEveryStoredEndIsKnown`,
  `TestStoredEndAboveAnArchivesLogStopsOnlyMembersThatLackIt`, `TestMembersKeepRefusingAStoredEndWhoseCertificatePrecedesTheArchivesNextAnswer`.
- **Cost** (estimated). The start takes two failed searches and 2 s between them. After a rollback of every machine, a longer failure of those reads costs one more restart of the archive.
- **Rejected by reasoning.** Treating the segment as missing would join the log to the store without the fork check, also during a short outage. Starting with the old logs and no certificate
  would let rolled-back members give up the stored payments silently.
- **Limit.** The archive still waits if the unreadable segment is a partition's last, if a partition's last segment is of an earlier epoch, or if a partition has no state. It could then
  not warn the members of every partition, or not import a snapshot. The first two end with another archive's next uploads.
  If the validators restart meanwhile, they wait for this archive and nothing is uploaded, so payments halt until the object is repaired, as a second tester showed. The wait is kept, because the bug without it changed the supply.
- **A harmful remedy.** The manual first advised to repair or delete the object. That tester showed that deleting the only copy makes `resume propose` fail.

`TestKnownBugUnreadableLastSegmentBlocksAnArchivesStart` shows the wait that remains.
