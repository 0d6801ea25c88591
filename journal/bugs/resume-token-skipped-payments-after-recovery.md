# After a disaster recovery, a stored resume token skipped new payments

**Found by** an independent model tester of the clients.

**Symptom.** After `cairn resume` from a lagging archive, `chain watch` with an earlier token showed 21 of 60 new payments and exited 0.

**Cause.** A token held only a height, and a recovery reuses heights under the same network ID.

**Fix.** A token ends with 64 bits of a hash: the batch's for a partition, the latest block's for a chain. Nodes and the Go client compare it
with the link in the next batch or block, or with the chain's state if there is no later block. A running watch checks this at each reconnection.

**Compatibility.** Tokens without a hash still work, unchecked. Released nodes refuse a hash, so nodes issue one only from protocol
version 3 on. The Go client resolves tokens itself, and so checks them in every version.

**Tests.** `TestResumeTokenOfDiscardedHistoryIsRefused`, `TestNodeRefusesResumeTokenOfAnotherHistory`.

**Cost** (estimated). One hash per streamed block or batch, and one read when the Go client resumes the watch of an idle chain.

**Rejected.** The batch's hash for chains too: that batch may be pruned, and it would refuse the tokens of chains that lost nothing.
A count of recoveries: it is not certified, and would refuse tokens from before the lost period.
