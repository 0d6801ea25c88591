# Open: a survivor on f5c4ce1 that holds the last batch as a lock halts a mixed network

- **Found by** an independent model tester of the fixes to the signing fence.
- **Symptom.** Every node is killed during the upgrade, and the upgraded members are wiped. The survivor runs f5c4ce1, and has voted for the last batch without logging its certificate.
  The others falsely report a batch that no node has. Upgrading the survivor ends the halt without a statement.
- **Cause.** `isBatchLost` needs a peer's lock, which f5c4ce1 sends only after it has established its fence. It never does, because it rejects the answers that carry a recorded certificate.
- **Not fixed; nothing was built.**
- **Test.** None.
