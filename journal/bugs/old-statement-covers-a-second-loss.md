# An old resume statement covered a second loss after the same batch

**Found by** an independent model tester of the recovery fixes, as a lead from reading. It was reproduced in a package test, not on real processes.

**How it showed.** A partition resumed after batch H, certified more, and lost every member's disk again while the archive still ended at H. Its replicas
told their siblings that it could continue, because an accepted statement named H. The other partitions were therefore not suspended, and could not be cut.
Submitting the old statement again also resumed the partition, without a check of the cut.

**Cause.** Only the named batch was compared. A statement cannot discard a batch that is younger than itself.

**Fix.** A statement neither lifts the suspension nor authorizes the partition if it has expired, or if a progress record names a lost batch from after it.

**Test.** `TestStatementDoesNotCoverASecondLossAfterTheSameBatch`.

**Cost** (estimated). If a statement expires before every partition has resumed, those that have are suspended until a new one.

The same tester saw a node report "no answer from" its own validator while it waited for a sibling node. The status now gives only the cause
(`TestNodeDoesNotReportAMissingAnswerFromItself`).

## Without progress records

If every record was lost too, the partition could not tell the two losses apart while the statement was valid.

**Fix.** The second loss leaves one trace: the data directories are newer than the statement, while those of the first loss had answered
`resume propose`. Each directory now stores its creation time. A newer one is not authorized by the statement, and keeps the other partitions suspended.
For a member whose old disk has survived, the submission also counts the other members' directories, and fails if a quorum is newer.

**Tests.** `TestStatementDoesNotCoverASecondLossWithoutProgressRecords`, `TestAcceptedStatementIsRefusedOnceAQuorumHasLostItsDisksAgain`,
`TestStatementIsRefusedAfterASecondLossOfEveryMachine`.

**Cost** (estimated). A node that is wiped after the proposal does not take the submission; another member does. A node that has restarted since the
proposal surveys the network again. If a node's clock is ahead of the proposer's by more than the age of its directory, the proposal must be repeated.

**Rejected without building.** Checking the cut again would leave the batches from after the statement valid, so a returning disk or a buffered message could
still use them. Refusing once any partition has a batch after the statement would forbid completing a partial resume after a restart.

**Not covered.** Machine images from between the proposal and the first new batch look like the first loss.
