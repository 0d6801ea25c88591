# The tools took an archive of a forged committee for a current one

- **Found by** a model that read [the fix for copies](misled-archive-counts-as-copy.md).
- **Symptom and cause.** Such an archive held no copy, but was ready and had recent batches, so it counted towards the current archives that a wipe must leave.
- **Fix.** That count also compares the committee's fingerprint.
- **Test.** `TestArchiveOfAForgedCommitteeIsNotCurrent`.
- **Cost** (estimated). A wipe can be refused in the second in which an archive learns a change.
