# Old refusals of a token let one node end the client's operations

**Found by** an independent model tester, from reading. A test with scripted nodes confirmed it.

**Cause.** The client gives up its pending operations when most nodes refuse its token. It remembered a node's refusal until it next opened a stream to that node.
After the nodes had received the token, one more refusal still made a majority.

**Fix.** The client discards a partition's refusals when a stream opens, and when it has given up because of them.

**Test.** `TestEarlierRefusalsOfATokenDoNotEndALaterOperation`.

**Cost** (estimated). With a revoked token, each later operation asks a majority again before it fails.
