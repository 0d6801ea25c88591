# Open: a restart on a full disk stopped again once, although the archive was running

- **Found by** the lead model, in a run of every reproduction script at a load average above 100.
- **Symptom.** A validator's log had filled its disk while the archive was down. With the archive back, two restarts each stopped with ENOSPC, and 106 MiB of logs remained.
- **Cause.** Unknown. The run kept no node log. 26 further runs of that build passed, most of them on overloaded cores.
  A guess: a pause of over 5 s in the partition looked like a quorum that needs the node, which suspends its wait for pruning.
- **Not fixed, and no test shows it.** `TestKnownBugFullDiskIsFilledAgainIfTheQuorumNeedsTheReplica` shows the guessed path.
