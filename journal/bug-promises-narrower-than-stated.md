# Two promises hold less widely than they are stated (open)

**Found by** independent model testers: the first in a record of clients' requests (seed 60238), the second in a review of the tests.

| Promise | What happens | Cause |
|---|---|---|
| P1, the order of a sender's messages | A payment through a relay arrived after a later direct payment to the same recipient. | Order is kept for each channel, and the two routes use different channels. |
| P3, a stopped chain refuses every request | [Fixed](bug-stopped-chain-requests-forwarded.md). The node forwarded some requests, and `StreamBatches` returned the chain's certified blocks. No answer comes from the chain's unsaved state. | Routing treats a stopped chain like one that is not hosted, and the stream is served for the partition. |

**Not fixed** is P1. [No fix has been built](bug-relayed-payment-overtaken.md), and `TestKnownBugDirectPaymentsOvertakeThoseThroughAStoppedRelay` shows it. Both were written into the guarantees as exceptions, which is no fix and was undone.
