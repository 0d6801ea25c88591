# A resume that gave up a committee change halted every partition

- **Found by** an independent model tester of the recovery fixes. It was a regression of the consistent cut, and was never released.
- **Symptom.** After the statement, every proposal was rejected as "discarded by a recovery", and an archive with a store could not open its disk.
- **Cause.** `propose` looked for a discarded change only in batches that a node still held. Nodes also know a change whose batch is lost, and never forget it.
- **Fix.** `propose`, and the node that receives the statement, refuse a cut below the latest change that a reachable node follows.
- **Test.** The last assertions of `TestWipeIsAdvisedOnlyIfAnArchiveCanResumeThePartition` cover the rule. Only the tester's script covers its call.
- **Left.** This prevents the damage, but the network still cannot resume in that case without the lost disk or a rebuild from a history store.
