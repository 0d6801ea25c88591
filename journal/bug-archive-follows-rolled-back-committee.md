# Open: an archive sets real batches aside after a rollback and a committee change

- **Found by** a model that read [the fix for misled nodes](bug-misled-node-keeps-forged-batches.md), which causes it.
- **Symptom.** While an archive without a history store is down, every validator returns to an old image, continues, and changes the committee. The archive then takes its own
  batches for a fork and asks for a rollback below a confirmed payment. The batches stay on its disk as remnants. Without the change it stops with `conflicting certificates`.
- **Cause.** The history of the later committee always wins.
- **Test, expected to fail.** `TestKnownBugArchiveSetsRealBatchesAsideAfterARollbackAndACommitteeChange`, with that control.
- **Why no rule can fix it.** In both this case and that of retired keys, the archive holds one certified branch of the old epoch and sees another that leads to the new one.
  Either choice is wrong in one of them. This case needs more than f faults, and the other needs only keys that were not destroyed.
