# A partition that lost nothing spent a credit whose debit was lost

- **Found by** an independent model tester of the recovery fixes.
- **How it showed.** Partition 1 lost every member's disk, and the archive was behind. Partition 0 restarted unattended, and confirmed a payment of 1,800,000 from a chain that had opened with 1,000,000. `resume propose` could not cut it, and advised a wipe.
- **Cause.** The signing fence judges one partition. Nothing told the others that it had lost batches.
- **Fix.** A validator's replicas exchange reports (`replica/siblings.go`). A member casts no votes while a sibling demands a resume statement, and after a restart of every member it first waits for its siblings' fence results. `resume` cuts a suspended partition without a wipe. A node that had received messages before a statement restarts its services, because its delivery buffers and certificate cache may hold discarded batches.
- **Test.** `TestIntactPartitionIsCutIfItHasUsedALostBatch`.
- **Cost** (estimated). A disaster in one partition stops all of them until governance acts. After a restart of every member, a node whose sibling is down, or runs an earlier release, votes 30 s later unless its partition continues without it. A voting replica sends no reports.
- **Rejected.** Reports between all members would open a connection between every pair of nodes. An unlimited wait for a silent sibling would let one dead partition block the restart of all others.

## A partition that stays up (partly fixed)

A running partition stopped only when the lost one demanded a statement, which needs the answer of every member and archive. With one machine
missing, it confirmed payments until governance had signed a lost-disk statement, and the resume then discarded them.

- **Fix.** A running member also casts no votes while its sibling has no intact log and sees at most f running members.
- **Test.** `TestRunningPartitionConfirmsNothingWhileAnotherMayHaveLostBatches`.
- **Cost** (estimated). A mass wipe of one partition pauses the others until its fences have every answer. After a single wipe, that validator's other votes wait for one round trip, or for 30 s if the node dies meanwhile.

**No fix is possible** while the lost partition's nodes are silent (`TestKnownBugPartitionConfirmsPaymentsThatALaterResumeDiscards`).

1. A partition that has consumed a credit whose debit is lost must give up that batch, or money is created. Later batches extend it by hash, and go too.
2. Silent nodes with their disks look the same as silent nodes without them, and nothing shows the instant of the loss.
3. Stopping on silence would make every outage of one partition stop all. It would still confirm payments until the silence is noticed, and those from before the loss are discarded as well.

Only consuming no message before an archive or a store has its batch would prevent it, which makes those a condition of every payment.

**Later.** The open part is [a limit](../recovery-limits.md), and its tests are now named `TestLimit...`.
