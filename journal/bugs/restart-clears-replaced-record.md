# A restart cleared the report that a sibling's batch was replaced

**Found by** an independent model tester of the fix for [the second split](second-split-resumes-from-old-data.md).

**Symptom.** Old second nodes ran for over 30 s without their siblings, then stopped with a report of the loss. After a restart they served
balances that exceeded the supply.

**Cause.** A node ignored a sibling's record unless it was later than its own, and it had recorded batches of the new history meanwhile.

**Fix.** Every start compares each sibling's record with the history, whatever its timestamp, and a conflict stops the partition. Deleting
the record, or a resume statement that discards the batch, ends that.

**Test.** `TestRestartDoesNotHideThatTheRecordOfASiblingWasReplaced`.

**Cost** (estimated). A split node that has pruned that height asks its peers for one batch at each start. Only after a restart of every
member does the fence wait for that, for up to 3 s.

**Not covered.** The loss itself remains if every first node stays down for over 30 s. An unlimited wait was rejected by reasoning: siblings
that are dead or run f5c4ce1 would halt a partition whose data is current.

## The node's own record

A node that learned only after its fence that its record was replaced had overwritten that record, so a restart cleared the report.
It now writes the replaced record back before it stops the partition (`TestMemberStopsIfItLearnsLateThatItsRecordWasReplaced`), which delays the stop by one write.

## A restart before any answer

- **Found by** the model that wrote that fix, by reading. A package test then showed it.
- **Symptom.** A node that restarted after its fence, and before any peer had returned the recorded height, never learned of the conflict.
- **Cause.** The unfinished comparison existed only in memory, and later batches had overwritten the record.
- **Fix.** Each record carries the earlier ones whose comparison is unfinished or has found a conflict, in the same disk sector. The next process
  continues those comparisons, and so does a sibling to which the partition moves. Deleting the file still ends the report.
- **Tests.** `TestRestartBeforeAnyAnswerKeepsCheckingAReplacedRecord` and `TestUncheckedRecordOfASiblingIsChecked` fail without the fix.
  `TestUncheckedRecordIsDroppedOnceTheHistoryShowsIt` and `TestProgressFileHoldsOnlyTheUncheckedRecordsOfTheLatestWrite` cover the rest.
- **Cost** (counted). 61 more bytes in the same write for each unchecked record. No release has this file or this message.
- **Limit.** At most 7 records are carried. Each needs a restore that skips a recorded height, with no answer for it since.
- **Rejected by reasoning.** Keeping only the old record until the comparison ends: one dead peer would keep it old for good.
