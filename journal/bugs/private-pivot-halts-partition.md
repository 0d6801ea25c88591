# One offer of a faulty peer made a joiner reject every correct pivot

- **Found by** an independent model tester of the core.
- **How it showed.** A faulty member offered a wiped validator the certificate after the latest savepoint, before any correct peer had answered.
  The joiner never chose another pivot, also after a restart, and a newer savepoint needed its vote.
- **Cause.** The joiner reset its log to that pivot's `replay_from`, and filled it. An earlier pivot was then unacceptable, because the log
  did not reach back to it, and a second reset would have discarded certified batches.
- **Fix.** A validator without a ledger accepts such a pivot unless its store has a later savepoint. It keeps the log, and refills it backward
  from its first batch, as an archive does. If that first batch has no known parent and is of an earlier epoch, parent hashes must authenticate it.
- **Test.** `TestJoinerRestoresAnEarlierPivotThanTheOneThatResetItsLog`. The script resumes after 4 s (measured). The rule for an earlier epoch has no test.
- **Cost** (estimated). A restart during the refill repeats the restore, which reuses the stored items.
- **Rejected.** A second reset could discard batches that the node has voted for. Resetting only for f+1 sources would stop the log of a restore from one holder.
