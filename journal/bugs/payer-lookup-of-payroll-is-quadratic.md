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

## The sender's block

**Cause.** The time was still quadratic: each lookup computed the digest of the whole operation and scanned its block. A node that had pruned that block downloaded it for each leg.

**Fix.** The node keeps the digest and the credits of the sender's block for the next legs (`originCache`). It still searches for each leg's entry, so a stopped chain answers nothing.
The receipts of 10,000 legs to as many recipients, in pruned batches, took 9.8 s instead of 46 s (measured, one run each on four shared cores).

**Tests.** `TestReceiptsOfAPayrollsLegsShareOneDownloadOfTheSendersBlock`, `TestLookupOfOneLegDoesNotEncodeTheWholePayroll`.

**Cost** (by reading). Each node keeps up to four such blocks for 5 s, outside its budgets. The lookups of further payrolls in that time are as slow as before.
