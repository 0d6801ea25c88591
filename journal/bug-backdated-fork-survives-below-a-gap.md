# Open: a short, backdated fork survives below the gap of a restore

- **Found by** the model that wrote [the fix for misled nodes](bug-misled-node-keeps-forged-batches.md), by reading.
- **Symptom.** A validator that retired keys have misled restores the real state, and still serves the forged batch from its log until it prunes it.
  In the test that takes 0.8 s (virtual time). It takes longer if the node may not prune.
- **Cause.** Neither the fork's height nor its timestamp contradicts the current committee's certificate. Only the parent hash of the next real batch would, and the peers have pruned that.
- **Test, expected to fail.** `TestKnownBugBackdatedForkSurvivesBelowTheGapOfARestore`.
- **Why no fix was built.** Without that batch, the log looks like that of an honest node which was down during a committee change, so setting it aside can give up a last copy.
  A fix would keep such batches but withhold them from every reader until a refill links them. No attempt was made, for lack of time.
