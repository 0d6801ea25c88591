# One validator forged a statement through discovery

**Found by** an independent model tester of the client's fixes.

**Symptom.** A Go client with only `Addresses` returned a credit of 70,250 for one of 250.

**Cause.** A statement counted under the key that the node list gave its address. The faulty validator listed itself under two members' keys.
It could also invent an archive. Listings before protocol version 3 and height surveys counted the same way.

**Fix.** Nodes sign the whole stream, or its error, in a trailer. A discovered node counts only under a key that has signed. A discovered
archive counts once f+1 members attest that they list it. Nodes also attest the height in `GetChannels`. Keys in `Config.Nodes` still count by address.

**Tests.** `TestOneValidatorCannotForgeAStatementThroughDiscovery`, `TestDiscoveredArchiveCountsOnlyIfEnoughMembersListIt`.

**Cost** (estimated). A hash of each row on both sides, and one signature. Released nodes sign neither, so a client without `Nodes` gets statements,
listings, records and outboxes only once f+1 validators are upgraded.

**Not fixed.** Before version 3, an unsigned height counts under its discovered key. A false one can make a read older, but not false.

**Rejected.** Proving an address's key with a separate attested call: the faulty node can relay that call to the true member.
