# A stale archive reported its own history as pruned

An independent model tester of the API found this. The only archive was cut off, forwarded its streams to validators that had pruned, and
returned their non-retryable `PRUNED`.

**Cause.** `serveOrForward` always replaced the node's own failure with that of the others.

**Fix.** The node's retryable failure stands if it is an archive of the partition, or holds batches below the others' first.

**Test.** `TestStaleArchiveDoesNotReportPrunedHistory`.

**Cost.** None.
