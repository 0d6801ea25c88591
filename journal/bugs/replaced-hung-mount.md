# A store stayed unusable after its hung mount was replaced

- **Found by.** An independent model tester of the operator's tools.
- **How it showed.** After a directory store had hung for 135 s and was mounted again, the archive uploaded nothing until its restart.
- **Cause.** Calls on a detached mount never return, and the retries had taken all 256 slots of the directory.
- **Fix.** While no slot is free, one call at a time starts as a probe, with a delay that grows by 2 s for each that hangs. When one returns, the directory gets new slots.
- **Test.** `TestDirectoryIsUsedAgainAfterItsHungMountIsReplaced`.
- **Cost** (estimated). About 60 more threads after an hour of a hang, and 290 after a day. All mounts of one directory together are limited to 2,048 calls.
