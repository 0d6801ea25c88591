# Restored validators continued from the archives' uneven ends

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Every node was killed while an archive was catching up. Every validator was then restored from a backup without `launched/`. The network became ready by itself,
  and the balances totalled 49,997,839 to 49,999,005 of 50,000,000 in three runs.
- **Cause.** Without a record an old log looks intact, so each partition continued after the archive's last batch. Only a resume statement compares the partitions.
- **Fix.** A quorum locks every certified batch, so after a power loss some member in a sufficient set is a *witness* of the highest one: its record or its voting state has reached it.
  A starting member that is none says so in its fence answer, with the mark that [archives use for a store's end](unequal-uploads-change-supply.md). If no member has stayed up and
  none is a witness, the partition demands a statement. `FindCut` then also searches the suspended partitions, whose backups were ahead of the archive.
  One honest witness suffices, and an archive cannot forge a certificate, so one faulty node cannot cause the demand.
- **Tests.** `TestValidatorsRestoredWithoutRecordsEndAnUnevenArchiveAtOneCut`, `TestRestoredMembersRefuseAnArchivesEndThatNoneHasRecorded`. `TestPowerLossNeedsNeitherRecordsNorAStatement`,
  `TestMemberThatDeniesBeingAWitnessDoesNotStopARestart` and `TestRestoredMembersContinueFromAnArchivesEndThatOneHasRecorded` show what stays unattended.
- **Cost.** With several partitions, this recovery needs the governance keys, also if the archive's ends agree. The statement then discards nothing. It stays unattended if one member has kept a current
  `launched/`. A power loss can leave that record a second old, so a restore after one can need a statement too (estimated). A member of an earlier release rejects a marked answer, and waits until the sender has established its fence.
- **Rejected by reasoning.**
  - Treating a log without a record as not intact would stop the first restart of every member after an upgrade.
  - Comparing with the log's tip fails at a second start, because a querying member logs the archive's batches.
  - Deciding from the node's own height alone would stop a quorum that needs a lagging member.
  - Continuing unattended at a consistent cut needs `FindCut` in every node, over the batches of partitions that it does not host. That was too large a change to verify in the time left.

A partition whose archive is not ahead of its backups has the same [30 s limit](unequal-uploads-change-supply.md#open) as one whose store is not.
