# Open: a stopped chain pins the log until the node restarts

- **Found by** earlier model soak tests.
- **Symptom.** While fewer than a quorum run a stopped chain, or the node prunes without an archive, the log keeps every batch since the chain's last save, and grows with the partition's traffic.
- **Cause.** The restart rebuilds the chain from those batches. In both cases no other copy is known to last, and a stopped chain may write nothing before the restart.
- **Test, expected to fail.** `TestKnownBugStoppedChainPinsTheLogUntilARestart` passes while the bug shows.
- **Failed attempt** (measured). I let the log drop a stopped chain's batches in every case. The log was pruned, but `TestSurvivorOfMassWipeRebuildsItsStoppedChain`
  then lost the chain for good, which is worse than a full disk.
- **Not built.** The repair could read archived batches from an archive, or the log could keep only the batches that affect the chain. Either needs a log
  with intended gaps, which a restart now treats as damage. Restarting the node ends the growth.
