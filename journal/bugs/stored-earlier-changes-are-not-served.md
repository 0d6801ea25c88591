# Stored committee changes before the trust root were not served

- **Found by** an independent model tester of the core fixes, as two remainders of [an earlier fix](committee-changes-before-trust-root-are-not-passed-on.md).
- **How it showed.** With current trust roots and no archive up, `committee show` printed epoch 0 and exited 0. A validator that had missed
  one change stayed fenced, although its three peers had stored that change.
- **Cause.** Only the admin partition's replica held the earlier changes, and only as a complete sequence from genesis. The API answered from the
  trust root on, so its empty list meant "no change" to a client at genesis.
- **Fix.** The shared verifier keeps the stored changes that lead to the trust root, however far back they reach. Replicas and the API serve them.
  The API fails as `PRUNED` if it lacks the first requested change, so the client asks another node or fails.
- **Test.** `TestNodesPassOnStoredChangesThatDoNotStartAtGenesis` and `TestStoredChangesBeforeTheTrustRootAreServed`.
- **Cost** (estimated). A node without the admin chain verifies its stored changes once more at a start.
- **Rejected.** Passing on any stored change would spread forged ones that a trust root was set to override. Failing `committee show` on any
  unverifiable certificate would let one faulty node block its own removal. Nodes of earlier releases therefore still give the empty list.
