# A cache of decompressed owner keys

Owner signatures were 15 of a payment's 67 us (an earlier profile). The library's batch verifier decompresses each key again, or takes
a table of 1.5 KB per key, which is 375 MB for 250,000 chains. The batch equation is now evaluated with the library's public curve
operations, over points cached in 2% of `memory_limit`. Votes keep the library's verifier, whose tables suit 40 keys.

Measured with `BenchmarkOwnerSignatures`, 250,000 keys, **one** run on a machine with a load average of 15:

| us per signature | Group of 64 | Group of 256 |
|---|---|---|
| Library | 23.5 | 25.0 |
| Cached | 19.5 | 17.5 |
| Cached, one invalid, with bisection | 52.5 | 44.0 |

From the earlier prototype, not repeated: 18.4 to 15.1 us at 64, and 15.3 to 11.9 at 256. Its own Pippenger was 35% slower, sparse
coefficients gained nothing, and 64-bit ones gained 7% with weaker soundness.

Full bisection makes a group of forgeries cost a logarithmic factor more (estimated), so it stops when both halves fail.

## On 40 VMs of 4 cores

One run of 45 s each at 30,000 payments/s with 40 clients, on the same machines, the new build first. Neither was audited, and one run
each cannot separate a regression from noise.

| | CPU per payment | p50 / p99 | Worst window's p99 |
|---|---|---|---|
| 444d282 | 66.9 us | 238 / 579 ms | 637 ms |
| 7aca628: this cache, API TLS, budgets, receipt hashes, scrubs | 66.3 us | 302 / 1,542 ms | 1,933 ms |

So the cache at best pays for the new checks, and **latency was worse**. The rejoin run that followed had a similar peak, 28 to 31 s
after its load began, which is one checkpoint interval. Partition 5 kept certifying 5 to 17 batches a second in round 0 while its pending
operations rose from 500 to 10,000. The cause is not established. A voter's profile there had 22% in signatures and 29% in execution.

Not built: checks on arrival, the in-place ledger, execution off the loop, proposals at once when idle, and the overload controller.
