# A lock in an intact partition credited a debit that a resume had given up

**Found by** an independent model tester of the recovery fixes.

**How it showed.** Every node was killed while partition 0 had locked, but not certified, a batch with a credit. Partition 1 lost its members' disks,
and the archive lacked the debit. The statement named only partition 1, and partition 0 then certified the locked batch. That created 900,000.

**Cause.** The cut reads only certified batches, and a statement named an intact partition only if one of those had to go. A voter accepts a locked
batch without checking its sources, and must do so, because the batch may be certified already.

**Fix.** The statement names every suspended partition, at its last batch if it needs no cut. That discards every uncertified successor, whatever it
uses: a message, an ack or a committee change. A client hears of a batch only from a node that has logged its certificate, so a confirmed batch is on some disk.
Nodes now report their locks. While one is above the named batch, every member must answer or have a lost-disk statement. A batch that is logged
but not applied delays the statement too.

**Tests.** `TestStatementDiscardsTheUncertifiedBatchesOfAnIntactPartition`, `TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch`.

**Cost** (estimated). With a lock, a dead node of an intact partition needs a lost-disk statement. That partition's archives must answer too. After the statement, a member
waits for its validator's nodes of all partitions, so the first batch needs a quorum of validators whose nodes all run.

**Rejected without building.** Adding the visible locks and their bodies to the cut misses a higher lock on an unreachable member, and one that stored prepare
votes can still form. Letting a suspended partition certify its lock first would confirm payments that the statement then discards.
