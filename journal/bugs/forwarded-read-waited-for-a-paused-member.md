# A forwarded read of changing state waited for a paused member

- **Found by** an independent model tester of the fix that confirms forwarded reads with f+1 members. It was a regression of that fix.
- **Symptom.** With one of four validators paused, some reads of a busy chain on a drained validator did not return.
- **Cause.** A round whose answers differed ended only after a quorum of answers. The forwarder does not count itself, so that needed the paused member.
  A round also noticed a failure of its source only after another member had answered.
- **Fix.** A round ends 250 ms after its first differing answer, or when its source fails.
- **Test.** `TestForwardedReadOfChangingStateDoesNotWaitForAPausedMember`.
- **Cost** (estimated). While a member is paused, 250 ms for each round that differs.
