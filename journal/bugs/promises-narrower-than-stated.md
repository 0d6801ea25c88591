# Two promises hold less widely than they are stated (open)

**Found by** independent model testers: the first in a record of clients' requests (seed 60238), the second in a review of the tests.

| Promise | What happens | Cause |
|---|---|---|
| P1, the order of a sender's messages | A payment through a relay arrived after a later direct payment to the same recipient. | Order is kept for each channel, and the two routes use different channels. |
| P3, a stopped chain refuses every request | [Fixed](stopped-chain-requests-forwarded.md). The node forwarded some requests, and `StreamBatches` returned the chain's certified blocks. No answer comes from the chain's unsaved state. | Routing treats a stopped chain like one that is not hosted, and the stream is served for the partition. |

**Not fixed** is P1. [No fix has been built](relayed-payment-overtaken.md), and a test showed it. That entry has the later fix. Both were written into the guarantees as exceptions, which is no fix and was undone.

**Another case**, found by an independent model tester who checked a record of clients' requests (seeds 1393524275 and 880205). A relay that pays with `via` set to itself
is overtaken by its own later direct payment, because the first passes through its channel to itself. It is not fixed: refusing that `via` would break a request that is valid today.
