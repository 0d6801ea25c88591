# An archive's certificate without a body hid a rollback

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The members of one partition were restored from backups and kept `launched/`. An archive had their last certificate, but not its body. The partition halted, `resume propose` refused,
  and the other partition confirmed payments. After a restart of the members and the archives, the resume discarded those.
- **Cause.** The fence compared each record with the highest certificate. The recorded batch did not look lost, so the members established their fences and told the other partitions that they could continue.
- **Fix.** If no member has stayed up and no intact one is a [witness](restored-validators-adopt-uneven-archives.md) of the highest batch, a node establishes its fence only after it has applied that batch.
  Until then it reports `the state may be old`, which suspends the other partitions and lets `resume` work.
- **The same mistake elsewhere.** A running survivor that had been cut off relayed the archive's certificate to wiped members. While at most f members are intact, the rule therefore also applies
  if no intact answer reaches the node's record. A running member marks its answer once it has been below the highest certificate with a tip older than 250 ms, or 1.75 s if it lacks only one batch. A first limit of 3 s failed the test. Marking every lag would disturb
  a rolling upgrade, because earlier releases reject the mark.
- **Open.** A survivor whose tip is younger than that, and has a [timestamp](reconnected-survivor-vouches-for-certificate.md) under 1.75 s old, when the others have been wiped and restarted still vouches for the certificate. The partition halts, and tells the others that they may continue.
  A second restart of the wiped members makes them refuse. `TestKnownBugRecentlyDisconnectedSurvivorVouchesForACertificateWithoutABody` shows both, and
  `TestSurvivorThatLacksOneBatchStopsVouchingAfterAnIdleInterval` is its control.
- **Tests.** `TestCertificateWithoutABodyDoesNotHideARollback`, `TestDisconnectedSurvivorDoesNotVouchForACertificateWithoutABody`, `TestRollbackSuspendsOtherPartitionsAlthoughAnArchiveHasTheLastCertificate`.
- **Cost.** While restored members fetch an archive's batches, they show that message and the other partitions pause. Both end without an operator.
  The fix also made a restored quorum [wait for its slowest member](restored-quorum-waits-for-slowest-member.md), which is repaired.

**Later.** Closed by [the recovery rule](../recovery-rule.md). The expected-failure tests named above now require the refusal, under other names.
