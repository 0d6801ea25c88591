# Open: a statement discards the locked batch of a waiting partition

- **Found by** an independent model tester of the resume fixes, as part of [another bug](members-cannot-continue-from-a-named-lock.md).
- **Symptom.** If a partition itself waits for a statement (for example three of four members are wiped with their records, and the survivor
  has restarted), `resume propose` names its last certified batch. A confirmed successor that the survivor holds as a lock is given up, like the lost batches.
  The same holds, after lost-disk statements, for a partition that is only suspended (the survivor has stayed up) and of which a quorum has lost its logs.
- **Cause.** The cut uses the lock of such a partition only if an accepted statement names it.
- **Not fixed.** That lock can be stale: the wiped members may have certified another batch at its height.
  A statement discards by height, so it would not discard that batch on a returning disk, in a progress record or in a receipt, and other
  partitions could keep credits from it. A fix must first make a statement discard the alternatives at the named height.
- **Failed attempt.** Naming the lock was built for the suspended case, and withdrawn: [a returning disk kept another batch at that height](resume-names-a-stale-lock.md).
- **Discarding by hash is not enough** (by reasoning; not built). The survivor's disk is the same in two executions. In one, its locked batch was confirmed.
  In the other, the wiped members certified other batches, and a payment of the locked batch was reported as `declined` or `expired`, which is final, so its payer pays again.
  Naming the lock then executes the first payment too. Giving it up loses only what the statement says it gives up. A fix needs the batch's commit
  certificate, or a record of its child, and in this bug both are lost.
- **Test.** `TestKnownBugStatementDiscardsTheLockedBatchOfAWaitingPartition`.

**Later.** The open part is [a limit](../recovery-limits.md), and its tests are now named `TestLimit...`.
