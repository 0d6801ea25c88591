# A restore deleted the node's own copy of a chain that no peer served

**Found by** an independent model tester of storage.

**Symptom.** One save failed on all four validators. Each was then away for long enough to restore from the others, as in a rolling
restart. Afterwards no validator had the chain.

**Cause.** Peers serve no stopped chain, so the restore refused it. Its commit then deleted the chain's older checkpoint as
unreferenced, and stored no height to replay from, which also let the log be pruned.

**Fix.**
- The commit copies each refused chain's stored checkpoint and replay height from the previous savepoint, and keeps its keys. That
  includes a chain that was healthy on this node.
- The log refills the gap that the restore has left while such a chain needs it.
- A repair skips the batches between the chain's latest checkpoint and its next effect. Peers may have pruned those, and they cannot affect it.

The tester also suggested catching up by batches instead of restoring while a chain is unsaved. I did not: a node with one stopped
chain would then replay days of history from the archives, and the kept copy makes it unnecessary.

**Tests.** `TestRestoreKeepsChainThatNoPeerServes` and `TestRepairReadsNoBatchBetweenLatestCheckpointAndNextEffect`. Both failed without the fix.
The first version of the former passed without it, because its failed write had been applied, so the restore reused the local head.

The simulator recognized "restored without this chain" by the erased fields, so seed 254 reported the refusal during the refill as a violation.
It now records the restore, and allows a refusal only while the chain's replay starts below that restore's gap.

**Cost** (not measured). The log is pinned, and its gap is reported as missing, until the chain runs again. Pages of the chain that
awaited deletion can stay until the next restore.
