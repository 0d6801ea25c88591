# Two crashes during the first launch halted the network

**Found by** an independent model tester of consensus.

**Symptom.** All members were killed after batch 1 and again after batch 2. They then reported `no member's log is intact`.

**Cause.** Members become intact one batch above their fence. The authorization for the batch before that was kept only in memory.

**Fix.** The voting state holds the authorized height while the node is not intact. That also covers the first batch after a resume statement.
No other fix was tried.

**Test.** `TestPowerLossAfterEachOfTheFirstBatchesNeedsNoStatement`.

**Cost.** An earlier release cannot read a voting state that was written in that interval. All others are unchanged.
