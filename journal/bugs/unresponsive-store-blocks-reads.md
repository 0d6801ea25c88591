# An unresponsive store blocked reads from the other

**Found by** an independent model tester.

**Symptom.** Statements failed and lookups hung while the first of two stores did not answer.

**Cause.** Each index read started at the first store, with a timeout longer than that of the client.

**Fix.** Index reads start at the store that answered last, and first give each store 1 s. Segment reads ask the next store
after 1 s, and each store has its own load slots.

**Tests.** `TestUnresponsiveStoreDelaysOnlyOneRead`, `TestSegmentReadDoesNotWaitForAnUnresponsiveStore`.

**Cost (estimated).** If every store is slow, an index read takes 1 s more for each store, and a segment is requested from all.
