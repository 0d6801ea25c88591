# An archive that had followed retired validators counted as a copy

- **Found by** an independent model tester of the known issues.
- **How it showed.** An archive followed three retired validators beyond the real height. Validators pruned on its reports, and the wipe of the only archive with the real history was granted.
- **Cause.** Reports name heights, and nothing bound them to one history.
- **Fix.** A log counts only if it has reached the current epoch: a certificate of the current committee binds the earlier batches by parent hashes. An archive reports no intact batch while its tip is of an epoch that it knows to be retired, and announces none while its fence still queries. The tools also compare each node's epoch with the verified committee.
- **Test.** `TestArchiveWhoseLogEndsInARetiredEpochCountsAsNoCopy` and `TestWipeOfAnArchiveCountsNoCopyThatValidatorsMayPrune`.
- **Cost** (estimated). An archive that replays earlier epochs permits no pruning until it reaches the current one.
- **Alternatives and limits.** A header hash in each report would need a new peer message, and so both forms during a rolling upgrade. Requiring a fresh archive was rejected, because `cairn prune` must work while full disks halt the network.
- **Second fix.** Comparing epoch numbers missed retired keys that also forge committee changes. An archive now sends a hash of its committee before each report, in a separate message
  that earlier releases ignore, and shows it in its status. Validators and the tools count it only if that hash is their own. An archive of an earlier release counts as before.
  `TestArchiveThatFollowsAForgedCommitteeCountsAsNoCopy` shows it. Pruning pauses while a validator and an archive learn a change (estimated: under a second).
