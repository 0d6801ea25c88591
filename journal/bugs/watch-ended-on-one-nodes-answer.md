# A watch believed one node's denial, and ignored the refusal of all others

**Found by** an independent model tester of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `WatchChain` ended with `UNKNOWN_CHAIN` for a chain that the client had just read. | One lagging node's denial ended the stream. | The client confirms it with `GetChain`, and otherwise continues on another node from that height. | `TestOneNodeCannotDenyAWatchedChain` |
| With a node down, a watch stayed silent after its token was revoked. | Only the last node's failure counted. | Refusals by f+1 nodes end the stream, and fewer do not. | `TestDeadNodeDoesNotHideARevokedToken` |

**Cost** (estimated). One read before `UNKNOWN_CHAIN`. **Failed attempts.** None.
