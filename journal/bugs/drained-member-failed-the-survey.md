# With one member drained and one down, a Go client could read nothing after a relayed payment

**Found by** an independent model tester of clients.

**Symptom.** With four validators, one drained for maintenance and one down, payments continued. But a Go client that had seen a relayed payment or a statement
failed every later read of that partition. It was a regression of the survey that keeps such reads monotonic.

**Cause.** The survey needs the heights of a quorum, and a drained node refuses reads without `allow_stale`, although it votes.

**Fix.** After `NOT_READY`, the survey asks that node again with `allow_stale`, and counts the answer unless it is marked as stale. Always sending `allow_stale`
was not built: an address without a key would then answer from stale state instead of forwarding.

**Test.** `TestSurveyCountsADrainedMemberButNoStaleOne`.

**Cost.** One more call to each node that is not ready.
