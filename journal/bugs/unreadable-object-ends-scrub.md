# One unreadable segment ended the scrub

**Found by** an independent model tester.

**Symptom.** A segment with bit rot in MinIO was never rewritten, nor was an older lost one.

**Cause.** Every failed read counted as an outage of the store, so the pass retried it forever.

**Fix.** After three failed reads from a store that still lists, the object is damaged and is rewritten. The pass continues
even if that write fails. An unreadable committee change is rewritten too.

**Tests.** `TestUnreadableSegmentDoesNotEndTheScrub`.

**Cost (estimated).** 2 s for each such object. A read error that lasts longer can rewrite an intact object.
