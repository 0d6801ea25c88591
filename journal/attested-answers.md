# Answers that have no proof

The client counted f+1 equal answers by the keys that discovery listed, so one node could list its own addresses under other keys. Honest validators also relayed
one member's `expired`, and a valid proof of an older balance passed as current. Nothing here was timed.

| Option | Result |
|---|---|
| Rely on TLS with member keys | Loopback and proxies have none |
| Signed address lists | Prove who listed an address, not who answered at it |
| Sign the protobuf encoding | It is not canonical across versions |
| Sign the caller's nonce and the fields that the caller relies on, in an HTTP header | Chosen. It covers errors too, and costs nothing on a `SubmitStream`. |

A verifying `GetChain` now makes f+1 concurrent calls instead of one: 14 with 40 validators. A single call would need a state root in each header, and headers commit only to checkpoints.

A node relays a refusal or an expiry from other validators only if f+1 agree. An expiry in pruned history still rests on one archive. Proving it would take every block of the
payer within the operation's time to live.
