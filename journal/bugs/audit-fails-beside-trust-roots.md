# The audit failed on a correct network whose validators all had a trust root

**Found by** an independent model tester of the fixes for trust roots.

**Symptom.** Without an archive, `cairn audit` exited 1 with "no valid certificate of batch 1: unknown epoch 0".

**Cause.** A node listed its whole log as held, but checked votes with the committees before its trust root only in the replay tail.

**Fix.** It does so for every batch that parent hashes link to the applied one, which is the intact range of the log that reaches the tail.
A first version used the status's missing ranges, which omit gaps that the archives cover.

**Test.** The stream of batch 1 in `TestDoctorAndPruneUseTheCurrentCommittee`.

**Cost.** None.
