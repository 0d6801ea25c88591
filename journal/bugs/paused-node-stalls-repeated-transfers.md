# One paused node kept repeated transfers of pruned batches from being answered

**Found by** an independent model tester of the clients. With two nodes per validator, no archive and one node paused, a `Submit` that repeated
60 credited transfers failed after 120 s. f5c4ce1 took 10 s.

**Cause.** The payer's node forwards each transfer's credit queries in a call of their own, and traced the credits in state only after that call had failed.
The recipient's host searched history for one payment at a time, and each search waited 5 s for the paused node, which might have had the batch.

**Fix.** While such a call for a repeated transfer is unanswered, the payer's node traces the credits every 5 s, and cancels the call once it has found them all.
So the answer depends on no node's history, as `docs/reference/api.md` says of `WAIT_CREDITED`.
On the host, a search that has timed out also refuses, with `UNAVAILABLE`, the pass's queries for the same partition's earlier batches and IDs. That bounds the wait of plain credit queries.

**Test.** `TestRepeatedTransferIsTracedWhileItsForwardedQueryIsUnanswered` and `TestTimedOutSearchAnswersTheQueriesForEarlierBatches`. The tester's case takes 5.0 s (measured, with the first change alone).

**Cost** (estimated). A repeated transfer whose credit is in flight causes a round of channel lookups every 5 s. A traced credit names no block.
After a timeout, a query that its own search would have answered may have to be repeated.

**Rejected.** Tracing before forwarding would save the 5 s, but no repeated result would then name its credit's block, from which a client proves it.
Sharing a timeout only within one call would not have helped, because each transfer has its own call.
