# A misled archive with a history store did not roll back

- **Found by** an independent model tester of the known issues. It was the remainder of [the fix for misled nodes](misled-node-keeps-forged-batches.md).
- **Symptom.** The archive named the last shared batch, served nothing and counted as no copy, until an operator cleaned its stores and replaced its disk.
- **Cause.** It may have uploaded the forged batches, and would have read them back after a rollback of its log.
- **Fix.** It first moves them to `discarded/`, as a recovery does. That became safe once an archive [kept the batches that clients may have seen confirmed](archive-follows-rolled-back-committee.md).
  A segment is moved only if parent hashes link one of its batches to the forked log, so the real segments of a shared store stay. The log changes last.
- **Test.** `TestForkIsMovedAsideAndTheRealHistoryOfASharedStoreStays`, and the cases with a store of `TestMisledNodeReturnsToTheHistoryOfTheCurrentCommittee`.
- **Cost** (estimated). The whole archive stays down while one of its stores fails. It reads the segments of the forked heights at least twice.
  Real index parts that end at those heights are moved too, and are rebuilt.
- **Rejected without building.** Moving everything after the last shared batch would take the real history from the archives that share the store.
