# A survivor that caught up vouched for a certificate without a body

- **Found by** an independent model tester of the fix to [a hidden rollback](bodyless-certificate-hides-rollback.md).
- **Symptom.** One member was cut off for 13 s. The other three were wiped, and the archive had their last certificate without its body. After the cut healed, the partition halted and
  `resume propose` refused. The other partition credited 3 payments, which the later resume discarded (3 of 3 runs, the tester's figures).
- **Cause.** A running member marked its answer only if it had reached its tip over 250 ms ago. Each batch that it fetched from the archive reset that time.
- **Fix.** A running member below the highest certificate also marks its answer if its tip's certified timestamp is over 1.75 s old. That limit exceeds the idle interval,
  and applies to any lag, so that an ordinary delay or a small clock offset causes no mark.
- **Test.** `TestSurvivorThatHasJustFetchedOldBatchesDoesNotVouchForACertificateWithoutABody`, which failed without the fix.
- **Cost** (by reasoning). A starting member of an earlier release rejects the answers of a member that is over 1.75 s behind, until that one has caught up, as it does those of a stalled one.
  The same holds for a member whose clock is that far ahead, in the moments in which it lacks a certified batch.
- **Limit.** The [open case](bodyless-certificate-hides-rollback.md) remains: a wipe and restart within 1.75 s of the survivor's tip, by the survivor's clock.
