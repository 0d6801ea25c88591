# Forwarded reads used up a validator's file descriptors

**Found by** an independent model tester of large networks.

**Symptom.** A validator's packets to the other nodes were dropped while one client read 600 balances a second from it.
The tester measured 20,000 descriptors, the limit, after 19 s. Peer connections then failed with `too many open files`.

**Cause.** `http.Transport` dials for each request that finds no HTTP/2 connection, and does not cancel the dial with the
request. Each hedged attempt held a socket for 15 s, outside every budget. A paused node had the same effect through
the TLS handshake. The Go client shares the transport.

**Fix.** `nodepool.dialLimiter` allows three unanswered connections to a server, including the TLS handshake or, without TLS,
the wait for the server's settings. Other requests wait without a socket, and share the first connection or the first failure.
Two dials keep the 15 s timeout, for slow links. The third repeats its TCP handshake each second, so that the end of an outage
is not hidden by the kernel's retransmission backoff.

**Tests.** `TestCallsToAPausedServerHoldFewSockets` (hundreds of sockets without the fix),
`TestDialsDuringAnOutageAreLimitedAndDetectItsEnd`, `TestWaitingDialsShareAFailureOnASlowLink`.
The tester's script now peaks at 686 descriptors, 600 of them the client's (measured).

**Cost** (estimated). After an outage, the first connection can take up to 1 s longer, or up to 15 s if the round trip exceeds 1 s or all
three connections were cut before the server's answer. Each request allocates a channel, a context and a copy of its `http.Request`.

**Rejected by reading, not built.** `MaxConnsPerHost` also counts established connections, so long streams could block other calls.
Cancelling a dial with its request would never connect over a link whose handshake exceeds the call's timeout.
