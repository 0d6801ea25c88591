# After a rollback of every machine, a store outage at the start changed the supply

- **Found by** an independent model tester of the fix to [the fork check's time limit](fork-check-timeout-created-money.md).
- **Symptom.** Every node returned to a backup, with its progress records, and the history store held later batches. The store failed for 15 s from the first request for partition 1.
  Partition 0 continued from the store and partition 1 from the backup, and the audit found another supply. f5c4ce1 does the same. A failure of only the fork check's downloads had the same effect.
- **Cause.** Each partition loaded its history by itself, and waited for a failing store only if it had no state. Otherwise the archive presented its old log as its latest state.
- **Fix.** `HistoryLoader` finds the continuations of all hosted partitions before it appends any. If a store fails in one partition, it searches again without that store in all.
  It waits only if the result ends below a segment that it has verified. A marker file covers a crash between two appends.
- **Tests.** `TestOutageOfOnePartitionsObjectsDelaysTheContinuationOfAllLogs` and its neighbours, and `TestStoreOutageAfterARollbackOfEveryMachineConservesTheSupply`.
  `TestRestartOfEveryNodeNeedsNoStore` and `TestFailingStoreDelaysTheStartOnlyIfItIsKnownToBeAhead` show what must not wait.
- **Cost** (estimated). An archive that is behind a store waits if that store works in part, or fails during the start, and no other store reaches the same batches. A restart of every member waits with it.
  The last segment of every hosted partition is in memory at once, up to about 8 MiB of batches each.
- **Rejected by reasoning.** Always waiting for the stores would let a dead one block the restart after a power loss. Waiting only once a partition has been continued misses the earlier
  partitions, and a restart of the archive forgets it. Continuing none after an outage conserves the supply, but silently gives up payments that the archive has just seen.
- **A regression.** One unreadable segment [made that wait endless](unreadable-segment-blocks-archive-start.md).
- **Not sufficient.** A working store's partitions [can end at different times too](unequal-uploads-change-supply.md).
- **Limit.** A store that is down from the first request shows nothing, so the rollback [looks like a power loss](machine-images-continue-silently.md) in every partition.
