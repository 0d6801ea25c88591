# An unreadable index part was never rebuilt

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** After one bit of a part had rotted in MinIO, statements failed with "unexpected EOF" indefinitely.
- **Cause.** A store with its own checksums reports damage as a failed read. Only an absent or invalid part was discarded.
- **Fix.** If no store delivers a part, and one fails it three times while it lists and answers a read of another, the part is rebuilt. The copy to an added store does the same, and continues with the later parts.
- **Test.** `TestUnreadablePartIsRebuilt`.
- **Cost** (estimated). 0.5 s and a few requests for such a part.
- **Failed attempt.** Without the read of another object, an outage of the reads discarded a store's only part, which `TestPartStaysOnDiskUntilItsBatchesAndItselfAreStored` showed.
- **Limit.** Nothing scrubs parts, and a bad copy stays while another store has a good one.
