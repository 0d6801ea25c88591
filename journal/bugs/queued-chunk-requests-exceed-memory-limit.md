# One peer's queued snapshot requests exceeded `memory_limit`

- **Found by** an independent model tester of the peer protocol.
- **How it showed.** 64 requests of 24 KB in each of 16 partitions took a validator from 90 to 1,762 MiB, and it stopped admitting payments.
- **Cause.** Requests waited decoded, at 60 times their size, and only their count per partition was bounded.
- **Fix.** They wait encoded, within 4 MiB for each peer over all partitions, and are decoded in their serving slot.
- **Test.** `TestQueuedRequestsOfOnePeerTakeBoundedMemory`.
- **Cost** (estimated). Each request is decoded twice. A dropped request goes to another source after its timeout.
