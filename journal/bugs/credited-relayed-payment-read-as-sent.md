# A relayed payment read as sent after the same client had seen it credited

**Found by** an independent model tester of the clients.

**Symptom.** With one node of the relay's partition briefly cut off, `GetPayment` returned `sent` for 12 to 16 of 64 credited payments.

**Cause.** A result names no batch of the relay, so the client's minimum height admitted the lagging node. Credits that f+1 validators
confirm name no batch of the recipient either.

**Fix.** Such a result marks the partition. Before its next read there, the client asks a quorum for their heights and requires the next batch:
an honest voter of any certified batch has applied the one before it. A lookup does this only if a leg appears undelivered.

**Test.** `TestReadsIncludeTheRelayOfACreditedPayment`.

**Cost** (estimated). That read needs a quorum, one more round trip and the next batch. Concurrent reads share a survey. Submissions are unchanged.

**Rejected.** A relay height in the result: the recipient's block does not prove one, and released nodes would not send it.
Asking f+1 members about `sent`: one of them can lag while f are faulty.
