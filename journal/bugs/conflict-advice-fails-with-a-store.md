# The advice of an archive's conflict error did not work with a history store

- **Found by** an independent model tester of the archive fixes.
- **Symptom.** The error said to replace the disk. The empty archive loaded the same batches from its store, and stopped again.
- **Cause.** The message did not depend on whether the archive has a store.
- **Fix.** With a store it says to move the objects first, and the recovery page lists them.
- **Test.** `TestArchiveKeepsConfirmedBatchesAfterARollbackOfTheValidators` checks both messages. The procedure was run once on real processes, with no second archive running:
  the archive stopped again after a new disk alone, and became ready and passed `archive verify` after the documented steps.
- **Cost.** None.
