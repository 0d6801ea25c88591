# A node answered requests for a chain that it had stopped

**Found by** an independent model tester, in a review of the tests against the promises.

**Symptom.** P3 says that a chain refuses every request after a failed write. With the default routing, the node instead forwarded the request and returned
another validator's answer, and `StreamBatches` returned the chain's certified blocks from the local log. No answer came from unsaved state.

**Cause.** Routing treated a stopped chain like one that is not hosted, and the stream checked only its partition.

**Fix.** Every forwarding path first checks the chains that the client's request covers, also if the local failure was another one, such as a drain.
`StreamBatches` shares the check of `GetRecoveryLog`. The node's own lookups for a running payer's request still go to other validators, so that
one stopped merchant does not stop its payers. `CheckpointPartition` names no chain and returns nothing of one.
A node of the same validator that does not host the partition has stopped nothing, and still falls back to other validators.

**Failed attempt** (measured). With only the refusal, the Go client repeated a payment on the same stream until its context ended: it had relied on the forwarding.
It now leaves such a node. The node also sets `not_serving`, which the released client obeys. Both wait until the stream is 1 s old, in case every node has stopped the chain.

**Tests.** `TestStoppedChainIsRefusedByEveryMethod` required the forwarding and now requires the refusal. `TestDrainedNodeForwardsNoRequestForItsStoppedChain`,
`TestStreamThatRefusesAStoppedChainReportsNotServing`, `TestStoppedChainIsServedByOtherValidators`.

**Cost** (estimated). A client that knows only that node cannot use the chain, or stream the partition, until the node restarts. The Go client loses up to about 2 s.
