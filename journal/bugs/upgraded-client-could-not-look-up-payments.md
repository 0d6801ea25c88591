# An upgraded client could not look up payments on nodes of 444d282

**Found by** an independent model tester of the clients.

**Symptom.** During step 1 of the upgrade, `receipt` failed, and an expired payment stayed `unknown`.

**Cause.** Those nodes always return whole blocks, which the client refused without a fallback. They attest nothing, and only chain states had an exception for that.

**Fix.** In protocol version 1, such a receipt counts as the refusal that a later node gives, and configured members count unsigned in lookups and confirmations too.

**Test.** `TestNodesOfVersion1AnswerLookupsAndConfirmations`. **Cost.** In version 1, those answers are trusted by address. **Failed attempts.** None.

**Partly replaced.** [Unsigned answers no longer count](version-1-answers-count-unsigned.md). Receipts still work on those nodes, and an expiry is unknown (`TestNodesOfVersion1ProvePaymentsButNoExpiry`).
