# A stopped chain pins the log until the node restarts (partly open)

- **Found by** earlier model soak tests.
- **Symptom.** While fewer than a quorum ran a stopped chain, or the node pruned without an archive, the log kept every batch since the chain's last save, and grew with the partition's traffic.
- **Cause.** The restart rebuilds the chain from those batches. In both cases no other copy is known to last, and a stopped chain may write nothing before the restart.
- **Failed attempt** (measured). I let the log drop a stopped chain's batches in every case. The log was pruned, but `TestSurvivorOfMassWipeRebuildsItsStoppedChain`
  then lost the chain for good, which is worse than a full disk.
- **Fix.** The ledger records which batches change a stopped chain, and the log releases the segments without one, under the usual rule for archives. The repair skips released batches
  below the chain's latest checkpoint, which it must still reach. A chain without a quorum gets no blocks, so it no longer makes the log grow.
- **Test.** `TestLogKeepsOnlyTheBatchesThatChangeAStoppedChain` also wipes every other node, and requires the repair across the gaps.
- **Cost** (by reading). A release that does not know this rule cannot repair the chain across such a gap, and fetches it from peers.
  The first version also [reported the released batches as missing](restart-reports-released-batches-missing.md) after a restart.
- **Open.** With `prune_without_archive`, a stopped chain that the others keep changing pins each segment with one of its blocks. Only a save of the chain, which P3 forbids, or the loss above could free those.
  `TestKnownBugBusyStoppedChainPinsTheLogUntilARestart` passes while that shows.
- **Rejected, by reasoning.** Rewriting the pinned segments to hold only the chain's blocks would slow the growth but not bound it, and would rewrite what may be the chain's last copy.
