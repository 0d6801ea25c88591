# With an old nodes file, reads failed instead of discovering the committee

**Found by** an independent model tester of the clients. The last two causes were a model tester's leads.

**Symptom.** After three of four validators were replaced, every `chain show` failed with "connection refused".

**Causes.** Discovery was skipped if the client had a quorum of entries, dead or not. It dropped a validator that had taken over a
configured address. And it tried only about 8 silent nodes in its 10 s.

**Fix.** A read, lookup or confirmation that fails, or takes a second, runs discovery and starts again if the nodes have changed.
A discovered key may share a configured address. Each hedge of a metadata call starts twice as many calls as the one before.

**Tests.** `TestReadDiscoversTheSuccessorsOfRetiredNodes`, `TestMetadataCallReachesOneNodeAmongManySilentOnes`.

**Cost** (estimated). At most one more discovery per second while calls fail, which delays their errors by that call. **Failed attempts.** None.
