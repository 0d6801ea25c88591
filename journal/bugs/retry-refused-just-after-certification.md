# A lagging node refused the retry of a transfer that had just been certified

The model that made [the first fix](lagging-node-refused-a-retry.md) recorded two remaining cases, from reading the code. No test on real processes showed them.

**Cause.** A node rechecked a refusal at the highest height that a quorum had applied, but the next batch can already be certified.
Waiting for that batch would have cost each refusal a second in an idle partition. Requests with explicit `routing` were not rechecked at all,
although the f+1 members that a client compares can all lag.

**Fix.** A member now tells a survey whether it may have sent a commit vote above its height. Every quorum includes a correct commit voter of each
certified batch, so the survey's result is an exact bound, and needs no wait while the partition is idle. A member of an earlier release
counts as having voted. Every refusal that depends on state is rechecked at that bound, whatever its routing.

**Tests.** `TestLaggingNodeDoesNotRefuseAnExecutedTransfer`, `TestCommitVotersReportTheNextBatch`.

**Cost** (estimated). The Go client's refusals now take a shared survey too, and a refusal waits for a batch that is being committed.
A node that cannot reach a quorum's APIs answers `NOT_READY` instead. During a rolling upgrade, a refusal in an idle partition takes up to a second.
