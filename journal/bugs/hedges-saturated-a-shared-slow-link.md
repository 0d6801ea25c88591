# Hedges saturated a slow link that all connections share

**Found by** an independent model tester of the clients, with real TCP behind one rate limit. The test of the earlier slow-link fix had limited each connection separately.

**Symptom.** An executed payroll of 0.75 MB ended `unknown` at 1 Mbit/s. A statement of 1.4 MB failed in most runs at 40,000 bytes per second,
and `statement --all` at 2 Mbit/s. A payroll of 1.9 MB was never uploaded at 50,000 bytes per second.

**Cause.** Each timeout assumed that its message had the whole link. Hedges started whether or not bytes were arriving, until every node sent the same block,
and an export ran 16 statements at once. Nodes reset a response below 26 KB/s, and any request after 30 s.

**Fix.**

- While a block, a batch or two copies of a statement are arriving, a further call is a probe. It is canceled unless it finishes soon or is twice as fast.
- A confirmation above 96 KiB is uploaded to f+1 validators only, until twice the time of the first answer. Its timeout allows for f+1 copies.
- The first failed proof of a credit stops the downloads of the others.
- An export continues with 4 statements at a time after a retryable failure, and then with one.
- Nodes accept a share of a slow link: 32 KiB of a response in 10 s, and a request that stays within 30 s of 4 KiB/s. A stalled client is dropped as early as before.

**Tests.** `TestHedgesLeaveMostOfASharedLinkToOneDownload`, `TestSlowOrSilentNodesDoNotHoldADownload`, `TestHedgesDoNotDelayUploadsOnASharedLink`,
`TestFailedCreditProofStopsTheOtherDownloads`, `TestExportContinuesWithFewerStatementsAfterATimeout`, `TestLargeMessagePassesAShareOfASlowLink`.

**Result** (measured, one run each). That payroll is `sent` after 35 s, having received 2.8 MB instead of 8.3 MB, or `credited` after 80 s.
The statement takes 122 s, and the export 328 s.

**Cost** (estimated). Each node that trickles a block triples the time until the next probe. A paused node at most doubles the time of a large confirmation.
An export stays at its lower concurrency until it ends. A slow client can hold its share of a node's memory with an eighth of the bandwidth.
An upload must still arrive within `operation_ttl`.

**Rejected.** Suspending hedges while bytes arrive, or allowing two receivers: one or two slow nodes could then hold every read.
Limiting only blocks and confirmations: a wait for credits still ended `unknown`, after 14 MB of hedged batches and further proofs.
