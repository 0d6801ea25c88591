# With `DisableDiscovery` and only `Addresses`, one validator's old balance was accepted

**Found by** an independent model tester of the known issues.

**Symptom.** With all four addresses and one faulty validator, 27 of 90 reads returned an old balance. A false "not found" passed too.

**Cause.** The client counted only the members in `Config.Nodes`, so it required no attestation. All addresses without a key also counted as one node.

**Fix.** The client identifies an address by the member key that verifies its attestation, and counts each member once. An address that has
not answered may be another member's, so fewer than f+1 suffice only if the configuration cannot hold more.

**Test.** `TestOneOfSeveralAddressesCannotPresentAnOldState`, for balances and for lookups.

**Cost** (estimated). Such a client makes up to f+1 calls per read, and one signature check per member for each answer. With at most f+1 addresses,
a read fails while one is down, as it does with `Nodes`.

**Rejected.** Refusing fewer than f+1 members in `New`: it would break the documented use of a single node.
