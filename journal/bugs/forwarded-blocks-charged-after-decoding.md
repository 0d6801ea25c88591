# Forwarded blocks and streams were charged only after they were decoded

An independent model tester of the API found this together with the uncharged proofs of local reads, whose fix left it open.
150 concurrent forwarded `WatchChain` calls for a block of 10,000 legs took a node with a `memory_limit` of 256 MiB to 284 MiB.

**Cause.** The node learned a response's size only from the decoded message, so every call received and decoded it before any was refused.

**Fix.** The node's HTTP transport reserves `response_bytes` for a message above 16 KiB: twice the bytes that have arrived, and the full charge before the
RPC library gets the last of them. A refusal ends the call with `OVERLOADED`, and does not count as a failure of the other node.

**Failed attempt.** The first version charged the announced size, and the same load then reached 187 MiB (one measured run). An independent model tester showed
that a faulty validator could announce 15 MB, trickle it, and hold two thirds of the budget. It now has to send what it holds.
`TestAnnouncedResponseIsChargedOnlyAsItArrives` shows that. The other test's host now sends its 4 MiB instead of announcing them.

Still uncharged: the HTTP/2 client's receive window of up to 4 MiB for a call that waits, and the blocks that `GetPayment` fetches while it searches.
A smaller window was not tried, because it would limit each stream between distant validators.

**Test.** `TestForwardedResponseIsChargedBeforeItIsDecoded`.

**Cost** (estimated). A hedged read is charged for each node that answers it.
