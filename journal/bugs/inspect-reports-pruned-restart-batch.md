# `inspect` said that a restart needs a pruned batch

**Found by.** An independent model tester of the operator's tools.

**Symptom.** On a healthy, stopped node, RESTART NEEDS was below the log's first batch.

**Cause.** It came from the oldest stored savepoint, whose deletion becomes durable after the pruning. A restart opens the latest.

**Fix.** It comes from the latest savepoint, and from those of its unsaved chains whose batches the log has. `prune` still keeps
the batches of every savepoint, which a joiner may choose.

**Test.** `TestInspectReportsTheRestartHeightOfTheLatestSavepoint`.

**Cost.** None.
