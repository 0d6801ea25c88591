# A stream ended below a height that the client had read

**Found by** an independent model tester of the clients.

**Symptom.** With one validator cut off, `WatchChain` and `StreamBatches` omitted a credit that `GetChain` had shown.

**Cause.** The streams neither sent nor raised the highest height that the client had seen.

**Fix.** They do both. `StreamBatches` also fails if a node ends it below that height.

**Tests.** `TestStreamsAreMonotonicWithOtherReads`.

**Cost** (estimated). A stream that starts on a lagging node waits up to 2 s before it changes nodes.

**Failed attempts.** None.
