# `archive recover` accepted a snapshot of a discarded history

**Found by** an independent model tester of backup and restore. The command exited 0, and the rebuilt archives then stopped in their replay.

**Cause.** The plan, an archive's start and the snapshot scrub verified a snapshot's votes, but never compared its pivot with the batch at that height.

**Fix.** All three compare the header hashes. The plan and the start then use an earlier snapshot, and the scrub reports the object and does not copy it.
Listings omit the snapshots that [a resume statement discards](returning-store-halts-network.md).

**Test.** `TestSnapshotOfADiscardedHistoryIsNotUsed`.

**Cost** (estimated). The scrub reads at most one more segment for each snapshot.
