# Backups on every node rolled the network back

**Found by** an independent model tester who reproduced the known limits on separate processes.

**Symptom.** With every data directory replaced by a backup, the network became ready, and a credited payment could be spent again.

**Cause.** A backup counted as an intact log, and the record beside the key held no height.

**Fix and cost.** The [progress record](stopped-member-rolls-network-back.md). A log that ends below it is not intact. Rolled-back members
still continue without a statement if an archive has every recorded batch.

**Test.** `TestMembersRefuseBackupsOnEveryNode`.

**No fix is possible** in the nodes for images of all whole machines: every input equals that of a power loss.
