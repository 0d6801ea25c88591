# An old resume statement covered a second loss after the same batch

**Found by** an independent model tester of the recovery fixes, as a lead from reading. It was reproduced in a package test, not on real processes.

**How it showed.** A partition resumed after batch H, certified more, and lost every member's disk again while the archive still ended at H. Its replicas
told their siblings that it could continue, because an accepted statement named H. The other partitions were therefore not suspended, and could not be cut.
Submitting the old statement again also resumed the partition, without a check of the cut.

**Cause.** Only the named batch was compared. A statement cannot discard a batch that is younger than itself.

**Fix.** A statement neither lifts the suspension nor authorizes the partition if it has expired, or if a progress record names a lost batch from after it.

**Test.** `TestStatementDoesNotCoverASecondLossAfterTheSameBatch`.

**Limit.** If every member's progress record is lost too, the partition cannot tell the two losses apart while the statement is valid
(`TestKnownBugStatementCoversASecondLossWithoutProgressRecords`). Checking the cut again at each resubmission was considered, and not built. A node that has learned the statement
from its sibling restarts its services 1 s later, so a survey there could fail an ordinary `resume submit`. The other partitions would also still not be suspended.

**Cost** (estimated). If a statement expires before every partition has resumed, those that have are suspended until a new one.

The same tester saw a node report "no answer from" its own validator while it waited for a sibling node. The status now gives only the cause
(`TestNodeDoesNotReportAMissingAnswerFromItself`).
