# A token of discarded history got a retryable error if only an archive had its batches

**Found by** an independent model tester of [the fix that adds a hash to tokens](resume-token-skipped-payments-after-recovery.md).

**Symptom.** A validator answered `UNAVAILABLE` to every attempt, without the cause.

**Cause.** A forwarded stream needed f+1 members for any refusal, and an archive is no member.

**Fix.** As for other reads, a node passes on `INVALID_REQUEST` if every other candidate has pruned the history.

**Test.** `TestArchiveRefusalOfATokenIsFinalOnlyIfMembersHavePruned`.

**Cost.** A faulty archive that alone has the batches can refuse a valid token. While any candidate is down, the error stays retryable.
