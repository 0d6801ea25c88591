# A store that was restored from its copy counted as the same store

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** The archives warned of one distinct store, and copied all history to their disks.
- **Cause.** Two URLs counted as one store if each showed the marker of the other, and copies carry markers.
- **Fix.** Such a pair counts as one only if a marker with a new name, written to one, can be read from the other.
- **Test.** `TestStoreRestoredFromItsCopyIsADistinctStore`.
- **Cost** (estimated). One small object per start in the first store of such a pair.
