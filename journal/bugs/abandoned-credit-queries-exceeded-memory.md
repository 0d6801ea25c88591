# Abandoned credit queries exceeded `memory_limit`

An independent model tester of the API sent calls with 10,000 queries for one leg and a timeout of 0.2 s. The node reached twice its limit of 256 MiB.

**Cause.** A canceled call released its budget at once, but the tracker kept its waiters. Removing one scanned all waiters of its key, so they arrived faster than they left.

**Fix.** A waiter knows its index, so its removal takes constant time. The budget `credit_waiters` charges it to its client until it is answered or dropped.

**Test.** `TestAbandonedCreditQueriesStayChargedUntilTheyAreDropped`. The reproduction peaks at 113 MiB (measured once).

**Cost** (estimated). With the least `memory_limit`, one client can wait for about 32,000 legs at a time, and further waits fail with `OVERLOADED`.
