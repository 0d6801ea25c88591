# Rolled-back members needed a resume statement after a restart

- **Found by** an independent model tester of the signing fence's fixes. It was a regression of this round.
- **Symptom.** Every member was restored from a backup and restarted once while it waited for the archives. The archives had
  every batch, but the members reported `no member's log is intact`.
- **Cause.** The first start stored `intact = false`, but kept `isRolledBack` only in memory. At the second the log looked wiped.
- **Fix.** The voting state holds `isRolledBack` until the node passes its fence. Damage or an unhosted run clears it.
  Leaving `intact = true` on disk was rejected: a member that caught up and restarted would claim locks that it has lost.
- **Test.** `TestRollbackIsRememberedAcrossRestarts`.
- **Cost.** Two trailing bytes in the voting state (counted), only between a detected rollback and the passing of the fence.
  Earlier releases cannot read the state in that interval.
