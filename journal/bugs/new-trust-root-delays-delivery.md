# Partly open: a new trust root delays the previous epoch's messages

- **Found by** an independent model tester, who saw one delivery take 14 s.
- **Cause.** A node that starts from the current trust root cannot verify a batch of the previous epoch. Its provider falls back to checkpoint proofs,
  so an undelivered message of that epoch waits for its sender's next checkpoint, or for a leader with the older root. Nothing is lost.
- **Test, expected to fail.** `TestKnownBugNewTrustRootDelaysPaymentsOfThePreviousEpoch`. Nothing arrives in 5 s, and the credit follows a checkpoint by 0.44 s (virtual time). With the old root it needs none.
- **Fix.** A node with the new root asks the leader for the checkpoints of every change from before that root, so those messages wait only for an expedited checkpoint.
  `TestNewTrustRootExpeditesTheCheckpointsOfThePreviousEpoch` shows one within 3 s at an interval of a minute (virtual time).
- **Cost** (estimated). One early checkpoint of each changed chain, if a node starts with the new root within a checkpoint interval of the change.
- **Left.** The messages still need that checkpoint, and voters with the new root reject the proofs of a leader with the old one.
  Trusting the previous committee would give its retired keys the power that a new root removes.
- **Rejected, by reasoning.** Parent hashes could authenticate the old batch, but each proposal would then carry every header since that batch, in an evidence format that released nodes reject.
