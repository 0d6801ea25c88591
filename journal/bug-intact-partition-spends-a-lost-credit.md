# A partition that lost nothing spent a credit whose debit was lost

- **Found by** an independent model tester of the recovery fixes.
- **How it showed.** Partition 1 lost every member's disk, and the archive was behind. Partition 0 restarted unattended, and confirmed a payment of 1,800,000 from a chain that had opened with 1,000,000. `resume propose` could not cut it, and advised a wipe.
- **Cause.** The signing fence judges one partition. Nothing told the others that it had lost batches.
- **Fix.** A validator's replicas exchange reports (`replica/siblings.go`). A member casts no votes while a sibling demands a resume statement, and after a restart of every member it first waits for its siblings' fence results. `resume` cuts a suspended partition without a wipe. A node that had received messages before a statement restarts its services, because its delivery buffers and certificate cache may hold discarded batches.
- **Test.** `TestIntactPartitionIsCutIfItHasUsedALostBatch`.
- **Cost** (estimated). A disaster in one partition stops all of them until governance acts. After a restart of every member, a node whose sibling is down, or runs an earlier release, votes 30 s later unless its partition continues without it. A voting replica sends no reports.
- **Limit.** A partition that stays up, or whose siblings stay down for over 30 s, can spend such a credit until the lost partition's nodes report. The statement then discards that too, so the supply is conserved. Nobody can know of the loss earlier.
- **Rejected.** Reports between all members would open a connection between every pair of nodes. An unlimited wait for a silent sibling would let one dead partition block the restart of all others.
