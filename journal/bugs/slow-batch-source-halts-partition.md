# A faulty peer stayed the only source of batches, and raised its own timeout

- **Found by** an independent model tester of the core.
- **How it showed.** A faulty member answered each request with one batch, ever more slowly, up to 45 s. The restarted validator asked nobody else.
- **Cause.** That of [the slow archive](slow-archive-link-halts-partition.md). Also, the timeout was four times the median of the recent
  response times, and the faulty member's was the only one.
- **Fix.** That bug's choice of sources. A batch request also waits longer than the minimum only as far as f+1 sources justify, until a peer
  answers that it lacks the batch. No pass counts as failed before the full timeout, so a slow sole holder does not cause a restore.
- **Test.** `TestSourceCannotRaiseItsOwnTimeout`. `TestSlowSoleHolderCausesNoFailedPass` guards the last rule. The script resumes after 1 s (measured).
- **Cost** (estimated). A sole holder that takes over 1 s for its first byte sometimes gets a request twice.
- **Limit.** A source that sends data meanwhile can still extend one wait to 60 s.
