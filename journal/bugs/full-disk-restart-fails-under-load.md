# Partly fixed: a restart on a full disk can stop again, although the archive is running

- **Found by** a model, in runs of every reproduction script at a load average above 100.
- **Symptom.** A validator's log has filled its 192 MiB disk while the archive was down, and 75 MiB of state change meanwhile. With the archive back, two restarts each stop with ENOSPC, and about 100 MiB of logs remain.
  That happened in 4 of 43 runs, and in none of 23 runs of 18c4dd6. Those counts neither show nor exclude a regression.
- **Cause** (from the node log of one run). The node's latest savepoint replayed from 47 batches before the log's end, against 15 before the savepoint in a passing run. Pruning keeps that part of the log,
  so the restore's download did not fit beside it. The second start then tried to refill the batches up to the abandoned pivot, and filled the disk again.
- **A second cause.** On version 4 it happened in 3 of 4 runs. The latest savepoint needed 19 batches, but the earlier one, which a node keeps for joiners, needed 100 MiB.
- **Fix.** A validator that starts on a nearly full disk keeps only its latest savepoint until it has pruned. 4 of 4 runs then passed. The log of that savepoint and the download must still fit together.
- **Test.** `TestStartOnAFullDiskKeepsOnlyTheLogOfTheLatestSavepoint`
