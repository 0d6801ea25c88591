# One stopped member beside wiped nodes rolled the network back

**Found by** an independent model tester who reproduced the known limits on separate processes.

**Symptom.** One of four validators was stopped, a payment was credited, and the other nodes lost their data directories. The network
became ready from the stopped member's state, and the payer spent the same money again.

**Cause.** Any one intact log made a resume statement unnecessary. Intact does not mean current.

**Fix.** Each node writes its last logged batch beside its key, before it applies that batch (the
[progress record](../../docs/internals/consensus.md#progress-record)). A node sets no fence while its record is above every known certificate.
Nor does a node without a record, if at most f members are intact and none has stayed up. Lock adoption then needs every member, so one
refusal stops the partition. `resume propose` now also names such partitions. No message format changed.

**Tests.** `TestWipedMembersRefuseTheStateOfAnOldSurvivor`, `TestRecordedBatchThatTheSurvivorHasOnlyLockedNeedsNoStatement`,
`TestBatchIsRecordedBeforeAClientHearsOfIt`, and two searches of the Spin model.

**Cost.** One write of 61 bytes to the page cache for each batch, and one fsync a second for each partition (counted, not timed).
A mass loss of whole machines needs a statement if the survivors have also restarted.

**Rejected by reasoning, not built.**
- A record once a second leaves a second of confirmed payments unprotected.
- A record of the height alone halts an ordinary mass wipe: a leader can log a certificate that the survivors have only as a lock. The record
  therefore has the hash, and a fence answer comes with its sender's lock.
- The whole certificate in the fence answer would halt the partition at a batch that no resume statement can give up.

**No fix is possible** if the survivor was cut off while running and every other machine is lost with its record. Every input then
equals that of a mass loss at the instant of the cut, which must resume unattended.
