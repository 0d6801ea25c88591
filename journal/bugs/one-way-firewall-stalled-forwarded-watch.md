# A one-way firewall limited a forwarded stream to one batch every 2 s

An independent model tester of the API fixes found this regression of [the leases](paused-node-blocked-its-validator.md).
A node could not call its validator's host, but the host could call it. Its `WatchChain` delivered 13 of 100 payments in 32 s.

**Cause.** The host kept renewing its lease, so each response waited for the expiry of a new one.

**Fix.** A node grants no lease while its latest publication has failed, so the wait ends with the leases granted before that. Each refused
request repeats the publication, so the host gets its lease back without client traffic.

Counting a renewal as the acknowledgement of the previous grant's floor was not built: each response would still wait 0.5 to 1 s (estimated).

**Test.** `TestForwarderGrantsNoLeaseUntilItCanCallTheHost`.

**Cost** (estimated). Behind such a firewall, the host surveys for each read, as it does when both directions are blocked.
