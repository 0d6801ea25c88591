# An export used up its retries at once

**Found by** an independent model tester of the fixes, by reading. It was not shown on a running network.

**Cause.** `exportChains` repeated a retryable failure twice without a delay, so one brief refusal could end `statement --all`.

**Fix.** It waits 2 s before each retry.

**Test.** `TestExportOutlastsABriefRefusal`.

**Cost** (by reading). An export that fails for good ends 4 s later.
