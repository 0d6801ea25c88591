# A distant client could not list a busy partition

**Found by** an independent model tester of the client's fixes. It was a regression of [the fix for false listings](client-accepted-false-statement-and-records.md).

**Symptom.** With round trips of 20 to 260 ms and 600 payments/s, `statement --all` failed with "too few of the known committee members agree".

**Cause.** The client asked for a batch at most 8 ahead, which had passed before a distant node received the request.

**Fix.** The lead grows by twice the number of batches by which an answer was late. It starts again if the nodes time out waiting for the batch.

**Test.** `TestDistantNodesAgreeOnABusyChain`.

**Cost** (estimated). Three or four round trips per page at such distances. **Failed attempts.** None.
