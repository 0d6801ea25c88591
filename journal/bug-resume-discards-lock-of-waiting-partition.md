# Open: a statement discards the locked batch of a waiting partition

- **Found by** an independent model tester of the resume fixes, as part of [another bug](bug-members-cannot-continue-from-a-named-lock.md).
- **Symptom.** If a partition itself waits for a statement (for example three of four members are wiped with their records, and the survivor
  has restarted), `resume propose` names its last certified batch. A confirmed successor that the survivor holds as a lock is given up, like the lost batches.
- **Cause.** The cut uses the lock of such a partition only if an accepted statement names it.
- **Not fixed; nothing was built.** That lock can be stale: the wiped members may have certified another batch at its height.
  A statement discards by height, so it would not discard that batch on a returning disk, in a progress record or in a receipt, and other
  partitions could keep credits from it. A fix must first make a statement discard the alternatives at the named height.
- **Test.** `TestKnownBugStatementDiscardsTheLockedBatchOfAWaitingPartition`.
