# One timed-out search refused other callers' queries for later payments

**Found by** an independent model tester of the fixes, by reading. It was not shown on a running network.

**Cause.** A timeout was [shared](paused-node-stalls-repeated-transfers.md) with all queries up to the batch height that its caller had claimed. A query with
an old ID, whose history only a paused node has, and the current height thus refused the queries for recent payments with `UNAVAILABLE`.

**Fix.** The timeout covers only queries whose ID is not later either. The ID's timestamp selects the history that is searched.

**Test.** `TestTimedOutSearchDoesNotAnswerTheQueriesForLaterOperations`.

**Cost** (by reading). A later ID in the same unreachable batch waits for a search of its own. A pass searches for its latest new ID first, so that is rare.
