# The lookup of a large payroll took a minute

**Found by** an independent model tester of the clients. For 10,000 recipients in pruned batches, `receipt` and `payroll --dry-run --id` took 35 to 65 s. Under load they reached their timeout of 90 s.

**Cause.** A node searches for each recipient's block by itself, and each search read and hashed the whole batch again. That was 69% of the archive's CPU time (measured).
A node with neither an index nor fingerprints of those batches also decoded each batch since the payroll, for each recipient.

**Fix.** `payroll` needs [only the payer's block](payer-token-cannot-look-up-payroll.md), and takes 0.2 s (measured). For `receipt`, a search that meets a payroll's batch
keeps it in the `proverCache`, with the hash tree of its blocks. Such a search evicts nothing, so a payroll in more batches than the cache holds is no slower than before.

| `cairn receipt` for 10,000 recipients; one run each, on four shared cores | Before | After |
|---|---|---|
| Pruned, on the archive | 34 s | 4.5 s |
| In the validators' logs after a restart, without an archive | Failed at the timeout of 90 s | 2.3 s |

**Test.** `TestSearchesForAPayrollsRecipientsShareTheReadsOfItsBatches`. It replaces an expected-failure test that counted the searches instead of the reads.

**Rejected** on paper. Taking all of a payment's blocks from each batch that a search finds would save calls too, but skips the check of each recipient's chain, which may be stopped.

**Cost** (by reading). The cache of four batches per partition is filled more often. A forwarding node still makes one small call for each recipient.

With a payer's token, the node made all those searches before it refused the blocks. It now refuses at the first block outside the scope
(`TestWholeBlocksOutsideTheScopeAreRefusedAtTheFirstRecipient`). The lookups of single legs that follow have [their own entry](payer-lookup-of-payroll-is-quadratic.md).
