# With a payer's token, the lookup of a payroll timed out for 10,000 rows

**Found by** an independent model tester of the fixes.

**Cause.** Such a token proves a payroll with one receipt for each leg. For each, the node read and decoded the batches, hashed all their entries, and described every leg.

**Fix.** A receipt of leg 16 or higher keeps its batch, with an index and the hash tree of its entries, for the next ones (`proverCache`). The lookup describes only the requested leg.

**Test.** `TestReceiptsOfAPayrollsLegsShareOneReadOfItsBatch`.

| Rows, to 80 recipients | Before (the tester's measurement, under more load) | After (measured) |
|---|---|---|
| 1,000 | 2 s | 0.5 s |
| 2,500 | 20 to 24 s | 1.5 s |
| 10,000 | Failed at the timeout of 90 s | 12 s |

**Cost** (by reading). Each partition keeps up to four more decoded batches and their indexes, each for 5 s. No memory budget counts them.

**Still open.** The time is still quadratic, with a smaller factor: each lookup computes the digest of the whole operation and scans its block.
`TestKnownBugLookupOfOneLegEncodesTheWholePayroll` is expected to fail. By reading, a node that does not host the payer's partition also downloads the payer's block for each leg,
and credits in more than four batches of one partition can miss the cache. Linear time needs a request for the receipts of many legs, which was not attempted.
