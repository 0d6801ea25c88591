# A client's reads went backward after a statement

**Found by** an independent model tester of the clients.

**Symptom.** Archives returned a statement with a payment. The same client's next watch or balance, from a validator that had just been cut off, lacked it.

**Cause.** Neither `StreamStatement` nor `GetBlock` raised the minimum height of later reads.

**Fix.** `GetBlock` observes its batch. A statement's rows name no batch, so the next read of that partition first surveys a quorum's heights, as after a relayed payment.

**Test.** `TestReadsIncludeAnEarlierStatementOrBlock`.

**Cost** (estimated). That read waits for one survey and the next batch, and needs a quorum unless it sets `Validator`, `AllowStale` or `Follow`, or discovery is disabled.
A further statement with an explicit end needs no survey.
