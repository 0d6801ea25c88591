# Open: a misled archive with a history store does not roll back

- **Found by** an independent model tester of the known issues. It is the remainder of [the fix for misled nodes](bug-misled-node-keeps-forged-batches.md).
- **Symptom.** The archive names the last shared batch, serves nothing and counts as no copy, until an operator cleans its stores and replaces its disk.
- **Cause.** It may have uploaded the forged batches, and would read them back after a rollback of its log.
- **Test, expected to fail.** `TestKnownBugMisledArchiveWithAStoreDoesNotRollBack`.
- **Why no fix was built.** The archive would have to remove objects from a store that others may share. After [a rollback of the validators](bug-archive-follows-rolled-back-committee.md)
  it has the same inputs, and those objects are then the last copy of confirmed payments. Moving them aside needs a new layout that every reader of the store follows.
