# A read of a pruned batch reported corrupt data

**Found by** a model tester, as a lead about `WatchChain` with `ROUTING_LOCAL`.

**Symptom.** A validator that keeps an old batch prunes the later ones. A read of one of those failed with `UNAVAILABLE` and "stored data is corrupt", so clients retried it.

**Cause.** The log gave every gap the same error.

**Fix.** The error of a released batch says so, and the API returns `PRUNED` with the height at which the log continues. A gap that a restore has left, and that may be refilled, keeps its error.

**Tests.** `TestReleasedBatchIsReportedAsPruned`, and `TestLogKeepsOnlyTheBatchesThatChangeAStoppedChain` for the log's error. The tester's case was not kept, so it was not repeated.

**Cost.** None.
