# Reads went backward across the nodes of one validator

This was a stated limit. Independent model testers of the API and of the clients' record reproduced it under load, and found that it also
happens at one address after a restart. One node passed on another validator's answer at batch 9, and the partition's lagging host then
answered at batch 5, directly or through the restarted node.

**Cause.** Each process kept its own floor, in memory.

| Option | Result |
|---|---|
| Survey a quorum after each start | Covers only the restart |
| The host holds a lease from each of the validator's nodes | One dead node would add a quorum survey to every read of all the others. |
| Raise the host's floor before passing on the answer | Chosen. Only forwarded calls for a failing host pay. |

**Fix.** `publishFloor` sends the height to the host, signed with the validator's key. A host of the previous release ignores the signature, and
answers once it has reached the height. If the connection is refused, no process runs, and the next one serves only above its signing fence.
If the host is silent, the answer waits until a host without that batch would be stale.

[Leases](paused-node-blocked-its-validator.md) have since replaced that wait and the trust in a refused connection.

**Tests.** `TestHostKeepsTheFloorOfItsValidator`, `TestForwardedResultWaitsUntilTheHostHasTheFloor`.

**Cost** (estimated). One more call within the validator. While a host is paused or its machine is down, the validator's other nodes delay
new answers for its partitions by 4.5 s plus twice `max_clock_skew`, 14.5 s by default. The Go client then uses another validator.
