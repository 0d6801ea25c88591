# After a disaster recovery, an export kept the statements of the discarded history

**Found by** an independent model tester of the operator's tools.

**Symptom.** A repeated `statement --all` exited 0 with lost payments, and with closing balances that differed from the new audit's.

**Cause.** The directory named only the network and the period, like [a resume token](resume-token-skipped-payments-after-recovery.md).

**Fix.** Before the first statement, `history.txt` records a resume token for each partition. A later run reads the batch after each token,
and refuses the directory on a mismatch. It does not overwrite it, because those statements may be the only record of the lost payments.
A directory of a released build has no tokens, so all its statements are written again.

**Test.** `TestExportOfDiscardedHistoryIsNotResumed`.

**Cost** (estimated). One read per partition. Resuming needs a node with that batch. A recovery to a time between the period's end and the
export also refuses the directory.
