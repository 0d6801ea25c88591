# No verifying client read a balance both before and after an upgrade

**Found by** an independent model tester of operations.

**Symptom.** `chain show` failed with "it differs from the certified block" whenever exactly one of client and nodes ran 444d282.

**Cause.** The client compared whole messages, including fields that only one release has.

**First attempt.** Ignoring unknown fields, and taking those that an old node omits from the proof, was not enough: 444d282 attests no answer.

**Fix.** In addition, while the latest known epoch has protocol version 1, an unsigned chain state counts for a member in `Config.Nodes`.
The state still needs its proof and f+1 members. The 444d282 client cannot be changed, so clients are upgraded first.

**Tests.** `TestChainStateOfAnotherReleaseIsAccepted`, `TestUnattestedChainReadCountsOnlyInVersion1`.

**Cost.** Whoever controls the connections to f+1 configured members can present an old state of version 1 to a client whose trust root has that version.

**Rejected.** Omitting the new fields in version 1: f5c4ce1 clients require them.

**Replaced.** An unsigned state is now [proven by the later batches](version-1-answers-count-unsigned.md), with other tests.
