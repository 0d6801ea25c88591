# After a mass wipe, payments waited for the slowest restore

**Found by** an independent model tester of consensus.

**Symptom.** Three of four members were wiped, and one had a slow disk. The restored quorum waited at its fences until that one had finished.

**Cause.** With at most f intact members, lock adoption needs a timeout from every member, and a member signs one only with a current ledger.

**Fix.** A member that is not intact and cannot sign yet answers a timeout request by saying that it holds no lock. The answer counts
only in the round that asked. It promises nothing, and need not: adoption rests on the timeout of an intact signer. A member that refuses
[old state](stopped-member-rolls-network-back.md) does not answer. The Spin model has the rule. No other fix was tried.

**Test.** `TestMassWipeEndsOnceAQuorumHasRestored`.

**Cost.** A new value in the position message. Earlier releases discard it as invalid, and wait as before.
