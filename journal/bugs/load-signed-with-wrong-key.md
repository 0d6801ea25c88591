# `load` signed with a key that did not own the chain

**Found by** an independent model tester of the clients.

**Symptom.** After a repeated `chain open`, that sender's payments ended as `invalid_signature`.

**Cause.** The generator and the demo took the keyring's newest key. Only `pay` and its like asked the network.

**Fix.** All share `netclient.FindOwnerKey`. **Test.** `TestSenderSignsWithTheKeyThatOwnsItsChain`.

**Cost** (estimated). One read for each sender with several keys, before its first payment. **Failed attempts.** None.
