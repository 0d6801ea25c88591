# A node that had just begun to serve returned a 17 s old batch as current

- **Found by** an independent model tester, who saw one such read from a restored node. The tests reproduce the causes below; the run was not repeated.
- **Cause.** A read checked the freshness only before it was queued, and a replica that did not serve yet had no staleness. The status also learns only with its next snapshot that the replica serves.
- **Fix.** `Replica.Status` computes the staleness as soon as reads are answered. Each read is checked again when its position is described, also against the age of the batch that it saw, because the replica may have caught up since.
- **Tests.** `TestReadIsRefusedIfTheReplicaIsStaleWhenItRuns`, `TestOldReadIsMarkedStaleAlthoughTheReplicaHasCaughtUp`, `TestStalenessIsReportedBeforeTheStatusShowsThatTheReplicaServes`.
- **Cost** (by reading). Three more clock reads for each read.
