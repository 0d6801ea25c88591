# The promise check after the rewrite of the node

A model that wrote none of the product repeated [the promise check](promise-check.md) after execution, signatures, consensus, delivery, the mempool, state sync and
history had been rewritten. All figures are measured, on loopback, on a shared machine of 32 cores with a load of 15 to 100.

## New checks

| Promise | Check |
|---|---|
| With history stores, no loss of an archive's disk loses history, and a damaged store is repaired from the other | `-promises.stores`: wipes and rollbacks of both archives, and half of a store's segments deleted or altered, under load. Receipts, statements, watches and the audit then read from the stores. |
| Granted outages are safe together | The same flag starts a wipe job for every validator and archive at once |
| A restore from a late pivot keeps P1 and P2 | Every second validator uses one whenever it may |

A control run paused the archives and skipped `maintenance begin`. Both new assertions failed.

## Findings

No run lost data or gave a false answer. Three faults delayed or withheld the result of a credit. All were older than the rewrite, and [are fixed](credit-lookup.md).

| Seeds | Fault |
|---|---|
| 20206 | Slow searches in history starved the oldest credit queries for 120 s |
| 20208, 20211, 20212 | With several nodes per validator and pruned blocks, a retry ended in `OUTCOME_UNKNOWN` |
| 20218 | For 10 s after a node's restart, the answers of its validator's other nodes were indirect |

Each of these seeds passed with its fix. Seed 10104 first failed in the test: the released build's load drew its own seed, and never paid from the chain that the test waited for.

## Tests of the tests

Sixteen safety checks were removed, one at a time. The package's tests or the simulator caught eleven. Five got a test: the key of an admission check, the wait for a
source's votes, the votes of a substitute provider, a reader's version after an eviction, and the signatures of a chain that was repaired before the vote.
The last covers the ledger only; a replica that ignored those signatures would still pass.

The planted signature defect of `test/benchmarks` had lost its anchor. Three delivery tests had come to allow 0.6 s more for a killed provider, and now have their limits again.
A build that overwrote all recycled memory showed no use of it.

A second model compared the tests that had changed with their earlier versions. The history reader had lost its test of a pruned start of the log: a reader that reported
only later gaps passed. That test is back. The serving pacer's test fails without pacing and with pacing that never ends, and the eviction test fails if an eviction clears the version's memory.

## Seed 20228: overload, then a stall in the credit lookup

The run had race-built nodes and clients with 3 threads each, and `-promises.faults 13 -promises.rate 100 -promises.customers 3000`, at 4440912. It failed: 10,102 submissions were
still `sent` after 120 s, and 6,640 were `unknown`. The audit was clean, and a plain build passed. The figures join the clients' history with the archive's log.

| Stage | Record | Conclusion |
|---|---|---|
| Delivery | Each of the 10,102 was credited within 3.7 s of its block, and at least 112 s before its timeout | No stall |
| Clients | With 1,100 payments/s offered, about 500 results/s arrived, and up to 57,000 were pending. Validators prune within seconds in this test. | Overload, which made the credit queries older than the logs |
| Credit lookup | For the last 80 s the network was idle, yet a partition mostly answered 5 to 10 queries/s: six in 0.5 s, then a pause. Twelve answers in a row were for one batch. | **A stall in the product** |

A search in history answered the other queries for its batch only if the local log had that batch, which is rarely so when history is needed. Each pruned payment therefore cost its own search
on the archive, one at a time, although the 10,102 were in 336 batches. [The lookup now downloads the batch](credit-lookup.md#a-backlog-in-pruned-batches).

**Open.** The 6,640 had an answer from a node, and the client could not verify it in time; 6,032 of them had been credited within 5 s of their block. They ended 10 s or more after their deadline, which suggests
the queues for the client's proof, lookup and confirmation slots. The record does not show which, and the client was not changed. The seed was not run again, so it is not known to pass.
[Later runs](race-build-timeout.md#the-unknown-results-of-seed-20228) found the queue. The seed still fails.
