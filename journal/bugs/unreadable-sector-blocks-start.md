# One unreadable sector stopped a node at every start

**Found by.** An independent model tester of the core.

**Symptom.** EIO in the last log segment, a table or Pebble's MANIFEST stopped every partition, also after a restart. Zeros in the
same block were repaired.

**Cause.** Only the scrub, which needs a successful start, counted EIO as damage.

**Fix.** The last segment is read again by blocks after 250 ms. An unreadable block is damage, never a torn tail, and the file is
kept. A segment with several blocks and none readable still fails the start. An unreadable table restarts the services, and the
store is set aside only if the table, or the MANIFEST, is still unreadable 250 ms later.

**Test.** `TestUnreadableSectorOfLastSegmentIsDamageAndNoTornTail` and `TestStoreWithAnUnreadableSectorIsSetAside`.
`TestStoreWhoseTableIsReadableAgainIsKept` guards against the opposite mistake.

**Cost.** Table reads that keep failing for longer than a restart of the services, while writes succeed, now cost a restore.

**Attempts and limits.** Sleeping between two reads inside the table file let writes continue past a failed compaction, and failed
`TestReadInProgressReturnsAfterACompactionFails`. EIO in `IDENTITY`, a `LABEL` or an `OPTIONS` file still fails the start.
