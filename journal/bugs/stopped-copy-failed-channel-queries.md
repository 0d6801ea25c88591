# One validator's stopped chain failed `payroll` and `chain subscribe`

**Found by** an independent model tester of clients.

**Symptom.** After one failed save of a chain on one of four validators, about one in four payrolls with a row for that chain exited 1, and `chain subscribe`
to it polled until its timeout. f5c4ce1 has the bug too.

**Cause.** `GetChannels` reports a stopped chain in that query's state, and succeeds. The client fails over only for an error of the whole call.

**Fix.** `Client.GetChannels` repeats the queries with a retryable error on the other nodes, and merges the answers, so different nodes may have stopped different chains.
Failing over with the whole call was not built, because a payroll's 10,000 recipients can include a stopped chain on every node.

**Test.** `TestQueryForAStoppedChainGoesToAnotherNode`.

**Cost.** If every node has stopped a queried chain, the call asks them all, for at most 3 s.
