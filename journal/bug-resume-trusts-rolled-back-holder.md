# `resume` discards a confirmed batch if its only holder returns to a machine image (open)

**Found by** an independent model tester of the fixes to `resume`. It is a regression of naming every suspended partition in a statement.

**Symptom.** Every node was killed just after one member of partition 0 had confirmed a payment. Partition 1 lost its disks, and that member returned to an image with
`launched/`. `resume propose` named partition 0 one batch too low, and the payment was gone. f5c4ce1 keeps it.

**Cause.** `checkNoLostCertificate` takes an intact log as proof that a member never held the certificate, and an image looks intact. The statement then discards
the lock from which the others would have certified the batch again.

**Not fixed.** No fix has been built. The cut could keep a locked batch that uses no lost one, because its holders have the body. The earlier change was kept,
because without it a locked batch creates money with no rollback at all.

**Test.** `resume/resume_trusts_rolled_back_holder.py` in `test/knownbugs`, expected to fail.
