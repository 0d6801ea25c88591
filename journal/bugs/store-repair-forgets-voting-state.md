# After a committee change, a store repair forgot the voting state

**Found by** an independent model tester of consensus.

**Symptom.** In a network past its first epoch, two members repaired corrupt stores and then reported `intact: false`, which halted
a running quorum. With one more wiped disk, another batch was certified at a height that clients had already been served.

**Cause.** Committee changes are kept in the store. After a repair, the consensus machine started without the record of its epoch.
It treated that as a damaged log: it skipped the lock, the vote and the timeout certificate, and overwrote them on the disk. When
the epoch arrived from a peer, it also dropped the logged bodies.

**Fix.** None of that state needs the epoch record, because the node only holds it and peers verify it. It is now restored
regardless, and carried over when the committee becomes known. The node signs nothing until then. The same code serves a member
whose tip precedes a new trust root. Storing the changes outside the store would not have covered that case.

The store held one more thing that the voting state needs: the certificate of a restored pivot without a tail, until the next
batch. The log now keeps it as its floor.

**Tests.** `TestVotingStateOutlastsAStartWithoutItsEpoch` and `TestStoreRepairKeepsThePositionOfAPivotWithoutATail`. Both failed without the fix.

**Cost.** None, and no format changes.
