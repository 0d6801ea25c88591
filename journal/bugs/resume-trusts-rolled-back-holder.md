# `resume` discarded a confirmed batch if its only holder returned to a machine image

**Found by** an independent model tester of the fixes to `resume`. It was a regression of naming every suspended partition in a statement.

**Symptom.** Every node was killed just after one member of partition 0 had confirmed a payment. Partition 1 lost its disks, and that member returned to an image with
`launched/`. `resume propose` named partition 0 one batch too low, and the payment was gone. f5c4ce1 keeps it.

**Cause.** The survey took an intact log as proof that a member never held the certificate, and an image looks intact. The statement then discarded
the lock from which the others would have certified the batch again.

**Fix.** Nodes return their lock with its body. The batch of the highest lock counts as the last one of a suspended partition, so the cut checks its
dependencies, and the statement names it unless one is lost. Members drop every other earlier batch at the named height, so a lock that the survey
did not see cannot replace the checked one. This also keeps the payment of a holder that is wiped with its record, which before needed a lost-disk statement that gave it up.

**Also fixed**, from a tester's lead: the survey of a lost partition did not wait for a validator outside the committee. Such a node logs batches, and can be
a member of a committee whose change is lost.

**Tests.** `TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch`, `TestCutChecksTheHighestLockThatNoStatementExcludes`,
`TestStatementKeepsOnlyTheLockedBatchThatItNames`, `TestValidatorOutsideTheCommitteeMustReportItsLogOfALostPartition`.

**Cost** (estimated). The survey reads one body from each member that holds a lock. A listed validator outside the committee that is down
needs a lost-disk statement, or its removal from the nodes files, before a resume.

**Rejected without building.** Omitting the partition from the statement would let an unseen lock with a lost credit be certified.

**Limit.** A statement names a batch by height and timestamp. An unseen lock on another batch with the same millisecond would pass as the named one.
