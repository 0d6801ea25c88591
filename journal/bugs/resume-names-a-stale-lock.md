# A resume statement named a stale lock

- **Found by** an independent model tester of the resume fixes. It was a regression of [naming the highest lock](resume-trusts-rolled-back-holder.md).
- **Symptom.** One member locked a batch and was paused. The other three certified another batch at that height, and lost their machines.
  The statement named the lock. A returning disk kept the other batch, whose dependencies nobody had checked, and the network halted.
- **Cause.** The highest lock is the certified batch only if every quorum has a member whose lock is known. A statement discards only above the named height.
- **Fix.** If the members whose logs or locks are unknown form a quorum, the cut ignores every lock that no accepted statement names.
  `resume propose` then requires lost-disk statements, and names the last certified batch, as it did before locks were named.
- **Test.** `TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch`, the cases with a wiped quorum.
- **Cost.** In that case the statement again [gives up a confirmed batch that survives only as a lock](resume-discards-lock-of-waiting-partition.md).
- **Limit** (by reading). A member on a machine image, or a faulty one, reports an intact log and counts as known.
