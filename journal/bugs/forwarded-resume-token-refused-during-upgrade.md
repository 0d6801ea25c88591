# During a rolling upgrade, an upgraded node refused a valid resume token

**Found by** an independent model tester of [the fix that adds a hash to tokens](resume-token-skipped-payments-after-recovery.md), which caused it.

**Symptom.** A JSON client that resumed with a token from the new `chain watch` got `INVALID_REQUEST`.

**Cause.** The node forwarded the token with its hash to a node of f5c4ce1.

**Fix.** Before protocol version 3, a node forwards only the height.

**Test.** `TestHashedTokenIsNotForwardedBeforeVersion3`.

**Cost.** Until that version, no node checks the hash of a forwarded stream. The Go client checks it itself.

**Not changed.** A program of f5c4ce1 that is given such a token directly refuses it; removing the fourth part helps. Issuing no hash
in the Go client before version 3 would avoid that, but its watches could then silently skip payments after a recovery.
