# A member joined a history that had replaced its recorded batch

**Found by** the model that wrote the [previous fix](refusing-member-is-outvoted.md), as its remaining limit.

**Symptom.** The only member with the record of a lost batch was down for over 30 s, and the others continued from old disks. It then joined
them without a report, unless their history was at most one batch above its record.

**Cause.** The record was compared only with the highest certificate.

**Fix.** The replica compares it with its own log at start, and with each batch that it logs. If the log will skip the recorded height, it asks
one peer after another for that batch, archives first, until all have answered. The fence waits up to 3 s for the result, and a conflict makes
the node refuse as before. A later result stops the partition on that node until its restart. If the committee has changed since the
record, the node only logs an error, because retired keys could forge the conflict.

**Tests.** `TestMemberRefusesALongHistoryThatHasReplacedItsRecord`, `TestMemberStopsIfItLearnsLateThatItsRecordWasReplaced`.

**Cost** (estimated). A wiped node fetches one more batch for each partition, during its restore. Each silent peer that it asks
delays its fence by 500 ms, up to 3 s in all.

**Not covered.** The loss itself: the others cannot tell the missing member from a dead one. Nothing is reported if every node has pruned
that height, or if the first peer with a batch there supplies the replaced one.
