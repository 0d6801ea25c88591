# One archive made a credited payment read as expired

This was a stated limit, which an independent model tester reproduced. After the validators had pruned a payment's batch, one archive's
false `EXPIRED` was passed on as final, although the other archive held the block. By reading, the testers also saw that an archive's block
from before the trust root was accepted unverified. A test confirmed that.

**Cause.** `forwardBlockSearch` trusted every archive.

| Option | Result |
|---|---|
| Answer "unknown" without f+1 members | No old ID could be shown to have expired. |
| Require several archives | Still trust, and none with one archive |
| The payer's hash-linked blocks | The API finds them only from the chain's head, so the cost grows with all later blocks. |
| Every batch within the time to live of the ID | Chosen. It needs no new method, so archives of the previous release can prove it too. |

**Fix.** `proveExpiry` finds those batches by binary search, verifies each, and checks that they span the period and lack the operation.
Certificates from before the trust root are verified with the committee changes that lead from genesis to it.

**Tests.** `TestArchiveMustProveAnExpiry`, `TestBlockFromBeforeTheTrustRootIsVerified`.

**Cost** (estimated). Each such expiry downloads twice `operation_ttl` of one partition's batches: two minutes by default, or tens of
megabytes and a few CPU seconds at peak load. The work is charged to the client's read slots. A forwarded block from before the trust root
is `PRUNED` if no node has the earlier committee changes.
