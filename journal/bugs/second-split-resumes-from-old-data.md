# A second split continued from the second nodes' old data

**Found by** an independent model tester of the operator's tools.

**Symptom.** Validators split their nodes, merged them, and later started the kept second nodes again, all at once. One partition continued
from the time of the merge, and the balances exceeded the supply.

**Cause.** A node that stayed stopped has [no mark](merge-resumes-from-unhosted-data.md), and its progress record is as old as its log.
The validator's first node had the later record, and nothing asked for it.

**Fix.** A node's report to a sibling carries its record of that partition, if it keeps one. The sibling adopts a later record as its own, so
its log is not intact, it refuses a history without that batch, and its fence answers carry the certificate. After a restart of every member,
the signing fence itself waits for those reports. The existing wait covered only votes, so the old state would have been served meanwhile.

**Tests.** `TestOldNodesRefuseIfTheirSiblingsHaveHostedThePartitionLater`, `TestSiblingsDelayOnlyARestartOfEveryMember`,
`TestReplicaGetsTheRecordsOfUnhostedPartitions`.

**Cost** (estimated). Only validators with several nodes pay: after a restart of every member, up to 500 ms for the reports. If a sibling is
down or runs f5c4ce1, reads now wait the 30 s that votes already did.

**Rejected by reasoning.** Counting the record as a peer's would need its certificate verified, and an old node may not know that epoch.
A query of the sibling's status at start misses a sibling that starts a moment later.

**Not covered.** If every first node stays down for over 30 s, the old nodes continue. A first node that returns then stops its sibling's
partition with a [report of the loss](replaced-record-is-not-reported.md), [also after a restart](restart-clears-replaced-record.md).
A partition that only f5c4ce1 has hosted has no record.
