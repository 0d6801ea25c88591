# A node returned a block, and then the state before it

Two independent model testers, of the API and of the clients' record, found this. A cut-off validator forwarded `GetBlock`, `FindBlock` or a
statement, and then answered `GetChain` from below that block.

**Cause.** Only responses with a position or a batch height raised the node's floor.

**Fix.** `GetBlock` acknowledges the requested batch, and `FindBlock` the proof's. For a statement, an expiry, a conflict and a missing record,
the node fetches and acknowledges the source's latest certificate. A new field was rejected, since nodes of the previous release would not
set it. A statement until now starts only on a node that has reached the floor, and so do the lookups of recipients.

**Test.** `TestForwardedAnswerWithoutAPositionRaisesTheFloor`.

**Cost** (estimated). One more call for each such answer from another validator.
