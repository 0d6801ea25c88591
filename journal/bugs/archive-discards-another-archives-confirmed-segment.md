# An archive moved another archive's confirmed payments out of a shared store

- **Found by** an independent model tester of the archive fixes. It was a regression of the rollback of misled archives with a store.
- **Symptom.** The validators were rolled back and changed the committee while one archive was paused. That archive moved a segment with a confirmed payment to `discarded/`, and became ready.
- **Cause.** It looked for confirmed batches only in its own log, where the lost batches were empty, and then moved every whole segment that held one of them.
- **Fix.** Before it moves anything, the archive appends the stored descendants of its last batch to its log, and the next replica examines the longer log.
  The move itself refuses a segment that ends in a batch which the log lacks, so an upload between the two steps is safe too.
- **Test.** `TestSegmentThatContinuesTheForkedLogIsNotMoved`, `TestForkedLogIsExtendedOnlyWithItsStoredDescendants`.
- **Cost** (estimated). One more restart of the services if a store has more of the fork. If a stored segment branches off within the forked batches, the archive waits with a warning until an operator moves it.
- **Rejected without building.** Checking only the selected segments misses a payment in the segment after them.
