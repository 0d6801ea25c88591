# A configuration of the first release pruned on one archive

- **Found by** an independent model tester of the known issues.
- **How it showed.** The upgrade step for `archive_quorum` was skipped. One archive was down, the other lost its disk, and batches 5 to 252 were gone.
- **Cause.** The first release wrote its default of 1 into every file, where it looks like a choice.
- **Fix.** While the nodes file lists several archives, 1 counts as 2 for pruning, eviction, `prune` and `drop`, unless the new key `allow_single_copy` is set.
- **Test.** `TestQuorumOfOneKeepsTwoCopiesUnlessASingleCopyIsAllowed`.
- **Cost.** Operators who chose 1 with several archives must add the key. Nothing was measured.
- **Alternatives and limits.** A refusal to start was rejected, because it would take validators down in an upgrade.
