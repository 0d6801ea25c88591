# On a slow link, the hedges of a payment lookup saturated the link

**Found by** an independent model tester of the fixes. At 40,000 bytes per second, `cairn receipt` of 3,000 rows failed after 90 s, although its answer of 1.3 MB needs 33 s.

**Cause.** `findPayment` hedged without `nodepool.LimitDownloads`, so every node sent the whole answer at once.

**Fix.** It uses that limit, as the downloads of blocks, batches and statements do.

**Test.** `TestHedgeOfALookupDoesNotCompeteWithItsDownload`.

**Cost** (by reading). If a node pauses in the middle of a large answer, another replaces it at the next probe, not at the next hedge. Answers below 16 KiB are not affected.
