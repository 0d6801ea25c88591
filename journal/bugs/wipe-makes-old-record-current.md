# A wipe made a moved partition's old progress record current

**Found by** an independent model tester of the core.

**Symptom.** Three of four validators moved a partition to second nodes and later wiped their first nodes. When the second machines were lost,
the partition returned to the first nodes and continued from a stopped member's old log. The balances exceeded the supply.

**Cause.** The [mark](merge-resumes-from-unhosted-data.md) that the record is outdated was in the data directory, and the record was not.

**Fix.** A record is current only beside a file that names the node's data directory. The node writes it after its first record.
A start without the partition, `cairn drop` and a failed write of the record remove it.

**Tests.** `TestRecordOfAMovedPartitionStaysOutdatedAfterAWipe`, `TestOutdatedRecordsDoNotVouchForAnOldSurvivor`. The removal by `drop` has none.

**Cost** (counted). Three fsyncs before a partition's first recorded batch. A mass wipe that also changes the path of `data_directory`
needs a resume statement if the survivors have restarted too.

**Rejected by reasoning.** Marking the record itself: a sibling that shares the key directory would mark the other's current record at every start.

**Not covered.** A machine that stayed stopped while another hosted its partition, unless a [sibling](second-split-resumes-from-old-data.md) has the later record,
and a directory that was read-only while the record fell behind. Neither leaves a trace.

## A sibling with the same paths

From a tester's lead: two nodes that share the key directory and have the same `data_directory` path, as in two containers, remove each other's file
at a start. The owner now notices that at its next sync, and writes it again (`TestHostClaimThatASiblingHasRemovedIsAcquiredAgain`), for one more read a second.
If both start at once, the record can still count as outdated for that start. That can only demand a resume statement.
