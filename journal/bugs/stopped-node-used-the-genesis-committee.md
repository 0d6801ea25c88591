# A node without its disk counted members by the genesis committee

An independent model tester found this while following leads. The committee had grown from 3 to 4. A node that restarted on a full disk took
f = 0 from genesis, and passed on one member's false `EXPIRED` as final.

**Cause.** Only replicas loaded and learned committee changes, and the API took the verifier's latest epoch for the current one.

**Fix.** Without a current replica, `fetchCommittee` fetches and verifies the changes that the other validators know. It succeeds once a
quorum of the resulting committee, and over a third of the listed validators, have answered. Until then no
[denial](one-member-forged-an-expiry.md) is passed on. The height survey uses the same committee.

**Test.** `TestForwarderWithoutReplicasCountsTheCurrentCommittee`.

**Cost** (estimated). Such a node makes one call per validator and partition, at most once a second, while it forwards.
