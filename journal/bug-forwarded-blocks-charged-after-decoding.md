# Forwarded blocks and streams were charged only after they were decoded

An independent model tester of the API found this together with the uncharged proofs of local reads, whose fix left it open.
150 concurrent forwarded `WatchChain` calls for a block of 10,000 legs took a node with a `memory_limit` of 256 MiB to 284 MiB.

**Cause.** The node learned a response's size only from the decoded message, so every call received and decoded it before any was refused.

**Fix.** gRPC sends a message's length first. The node's HTTP transport reads it, and reserves `response_bytes` for a message above 16 KiB before
the RPC library allocates it. A refusal ends the call with `OVERLOADED`, and does not count as a failure of the other node.
The same load then reached 187 MiB (one measured run of each).

Still uncharged: the HTTP/2 client's receive window of up to 4 MiB for a call that waits, and the blocks that `GetPayment` fetches while it searches.
A smaller window was not tried, because it would limit each stream between distant validators.

**Test.** `TestForwardedResponseIsChargedBeforeItIsRead`.

**Cost** (estimated). A hedged read is charged for each node that answers it.
