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
