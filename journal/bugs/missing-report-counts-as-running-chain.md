# A failed save and a network cut lost a chain on every validator

**Found by** an independent model tester of consensus.

**Symptom.** One save failed on all four validators. After two network cuts, two minutes apart, and a restart, all four refused
the chain permanently. No disk was lost.

**Cause.** A node released a stopped chain's batches once two savepoints, two minutes apart, had found the chain "not blocked".
That test is meant for leaders, and counts a member without a report as running the chain. Reports expire during a cut. The
release was permanent, and it [erased the height to replay from](stopped-chain-lost-in-mass-wipe.md).

**Fix.** `IsChainRunningOnQuorum` counts only voting members with a current report that omits the chain. Healthy members used to
send no report, so each now sends its own to the members that list a chain. The two minutes are counted in consecutive maintenance
intervals, so neither a cut nor a pause of the process contributes, and one interval without a quorum pins the log again.

**Tests.** `TestStoppedChainPinsTheLogAgainOnceItsQuorumIsSilent` failed without the fix. `TestOnlyCurrentAndCompleteReportsShowAChainRunning`
covers missing and expired reports.

**Cost** (by reading). One small message per second from each member to each member with an unavailable chain. Earlier releases do
not send it, so during a rolling upgrade a stopped chain may pin the log until the node restarts.
