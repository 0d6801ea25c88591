# A member whose record proved a lost batch was outvoted, and then joined the new history

- **Found by** an independent model tester of the signing fence's fixes.
- **Symptom.** One member was stopped, one returned to a machine image, one was new, and one kept only its progress record.
  All four became ready, and a payment was spent twice.
- **Cause.** The refusal was local, and two logs that looked intact needed nothing from that member. It then took the first batch
  of the new history, which had a later timestamp, as proof of a resume.
- **Fix.** The record holds the batch's certificate. A node whose batch is lost adds it to its fence answer, and every
  node that verifies it refuses too. Only a resume statement discards a record. A node that sees a contradicting certificate keeps refusing.
- **Also fixed**, from the tester's leads: a lock covers a record only if it verifies; a damaged progress file makes the log not
  intact; a write that hangs for 5 s counts as failed, and no longer blocks the log.
- **Tests.** `TestOneRecordOfALostBatchStopsEveryMember`, `TestMemberDoesNotJoinAHistoryThatHasReplacedItsRecord`,
  `TestOnlyAResumeStatementDiscardsARecord`, `TestForgedRecordDoesNotStopARestart`, `TestForgedLockDoesNotCoverARecord`,
  `TestBackupsWithDamagedRecordsNeedAStatement`, `TestHungProgressFileIsReportedAndDoesNotBlockWrites`.
- **Cost** (estimated). About 2 KB to the page cache for each batch with 40 members, instead of 61 bytes. Earlier releases
  reject an answer with a record, and so wait for its sender. A sole member with a damaged record needs a statement.
- **Rejected by reasoning.** A flag without the certificate would let one faulty member block the restart after a power loss.
  Honoring it only while more than f members are not intact would miss two machine images.
- **Not covered.** If the member with the record stays down for over 30 s, the others cannot know of it. It
  [detects the new history](replaced-record-is-not-reported.md) when it starts. A power loss can tear the certificate; the refusal is then local.
