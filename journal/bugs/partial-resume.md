# After a partly submitted statement, the other partitions could not resume

**Found by** an independent model tester, from a lead. One of two partitions received the statement before it expired. `resume propose` then refused with and
without the recovery ID, and its remedy would have discarded the running partition's new payments.

**Cause.** The ID covers all partitions, but was compared with only those that still waited.

**Fix.** Nodes report the statements that they have accepted. `propose` accepts the ID of one of those, or no ID, and ends the waiting partitions where that statement did.
[The cut](resume-creates-money.md) treats running partitions as fixed. No message advises emptying every disk while a partition runs.

**Tests.** `TestRecoveryIDStaysValidAfterOnePartitionHasResumed`. `TestResumeKeepsTheBatchesThatOnlyAStoreHolds` resumes two partitions with two statements.

**Cost.** The second `propose` reads what the running partitions have certified since the disaster.
