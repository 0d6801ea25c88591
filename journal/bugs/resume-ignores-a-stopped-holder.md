# A resume discarded a confirmed payment of an intact partition

**Found by** an independent model tester of the recovery fixes. It was a regression of the [fix that names intact partitions](locked-batch-credits-a-lost-debit.md).

**How it showed.** Every node was killed just after one node of partition 0 had confirmed a payment, before its certificate reached the others. Partition 1
lost its members' disks. The confirming node restarted with a full, failing or empty disk. `resume propose` named partition 0 one batch too low.

**Cause.** While a lock was above the named batch, every member had to answer. A node that cannot open its disk answers without a log, and a wiped one
with what it has restored. Neither shows that it never held the certificate.

**Fix.** Such a member or archive counts only if it reports the partition's log. In a partition that keeps every batch, the log must also be intact.
Otherwise the node needs a repair or a lost-disk statement. A wiped member still has the certificate in its progress record: while it is suspended, it
broadcasts that if the batch is locked. The others hold the body and log the batch, so the statement keeps it.

**Tests.** `TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch`, `TestRecordedCertificateOfALockedBatchIsLoggedWithoutVotes`.

**Cost** (estimated). If an intact partition holds a lock that no record resolves, each of its wiped nodes needs a lost-disk statement before `propose`.
An archive that cannot open its disk blocks `propose` like one that is down.

**Rejected without building.** Counting a wiped member whose record ends at the named batch. The record is synced later than it is written, so a power loss can leave it too low.
