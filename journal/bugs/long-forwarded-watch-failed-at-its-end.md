# A long forwarded watch failed at its end

- **Found by** an independent model tester of the fix that verifies forwarded streams. It was a regression of that fix.
- **Symptom.** Without any fault, a `WatchChain` of pruned history delivered every block in 30 s and then failed with `UNAVAILABLE`.
- **Cause.** The range between the last block and the stream's end needs confirmation. Validators find it by following links back from the chain's
  latest block. The chain had received a block after the stream's start, and they had pruned that one too.
- **Fix.** If the members cannot confirm the range, the node asks the source for that block. Its certificate and its link prove the range.
- **Test.** `TestLaterBlockProvesTheEndOfAWatchThatMembersHavePruned`.
- **Cost** (estimated). One more call, only where the stream would have failed.
