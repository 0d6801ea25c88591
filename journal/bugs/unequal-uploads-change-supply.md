# After a rollback of every machine, the network continued from a store's unequal ends

- **Found by** the model that fixed [the outage at the start](store-outage-at-start-changes-supply.md), by reading. A test on separate processes reproduced it.
- **Symptom.** Every machine returned to an image. The store worked, and one partition's uploads had ended earlier. The network became ready by itself, and the audit found 100,000,001 of a supply of 100,000,000.
- **Cause.** Images look intact, so the members continued after each partition's last stored batch. Only a resume statement compares the partitions.
- **Fix.** An archive marks the tip that it has taken from a store, durably, and its fence answers say so while that is its highest batch. If no member has stayed up and nobody knows
  a later batch, a member whose record is lower demands a resume statement. After a power loss some node knows a later batch, because an upload follows the end of its segment.
- **A wrong guess.** That alone still changed the supply if the store was ahead of the images in only one partition. The other was suspended, but `FindCut` assumed that it had lost nothing.
  It now searches a suspended partition too, if a waiting one ends in a store.
- **Tests.** `TestRollbackOfEveryMachineEndsUnequalUploadsAtOneCut`, `TestMembersOnMachineImagesRefuseTheEndOfAStore`, `TestLaggingMemberAcceptsTheEndOfAStoreAfterAPowerLoss`.
- **Cost.** This recovery needs the governance keys, also if the ends happen to agree. A member of an earlier release rejects the marked answer, and waits until the archive learns a later batch.
  A power loss can demand a statement too, if a segment ends by its size with the very last certified batch, and an archive gets that batch only from the store. That needs a partition that has just stalled (estimated).
- **Rejected by reasoning.** Appending only up to the cut would hide later batches from a recovery with surviving disks, and would search for a cut at every start of a lagging archive.
  Refusing every batch that no node has recorded would stop the restart after a power loss, because records are synced once a second.

## Open

A partition whose store is not ahead of its images waits 30 s for its validators' other nodes, and then [continues silently](machine-images-continue-silently.md). If the partition that refuses
starts later than that, the resume keeps its credits: the first partition then has later timestamps, so nothing shows that it has lost their debits. The same holds if the store fails for only one node of an archive with several.
A longer wait would let one dead partition block the restart of all others. `TestKnownBugPartitionThatRunsFromItsImagesBeforeAnotherRefusesChangesTheSupply` shows it.

**Later.** Closed by [the recovery rule](../recovery-rule.md). The expected-failure tests named above now require the refusal, under other names.
