# The lookup of a large payroll takes a minute

**Found by** an independent model tester of the clients. For 10,000 recipients in pruned batches, `receipt` and `payroll --dry-run --id` took 35 to 65 s. Under load they reached their timeout of 90 s.

**Cause** (from reading). A node searches for each recipient's block by itself, and each search reads the whole batch again.

**`payroll` is fixed.** It needs [only the payer's block](bug-payer-token-cannot-look-up-payroll.md), and takes 0.2 s (measured).

**`receipt` is open** without `--leg`: 66 s (measured). No promise bounds that time, and no fix was attempted. One would take all of a payment's blocks from each batch that a search finds.
`TestKnownBugPayrollLookupSearchesOneBatchForEachRecipient` is expected to fail.

With a payer's token, the node made all those searches before it refused the blocks. It now refuses at the first block outside the scope
(`TestWholeBlocksOutsideTheScopeAreRefusedAtTheFirstRecipient`). The lookups of single legs that follow have [their own entry](bug-payer-lookup-of-payroll-is-quadratic.md).
