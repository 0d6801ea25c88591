# One member labelled current state with an earlier position

- **Found by** an independent model tester of the fix that confirms forwarded reads with f+1 members.
- **Symptom.** A forwarded `GetChain` had a position below the chain's latest block. With that `min_batch_height`, a lagging validator returned older state.
- **Cause.** Members confirm the content at the source's position or later, so nothing bounded that position from below but the minimum.
- **Fix.** An answer with a chain whose `batch_height` exceeds the position counts as differing. The members confirm that field.
- **Test.** `TestOneMemberCannotLowerThePositionOfAForwardedChain`.
- **Cost.** None.

## Open: records, outboxes and channels

These answers do not name the batch of their last change. `TestKnownBugOneMemberLowersThePositionOfAForwardedRecord` shows it. Two designs were considered, and neither was built:

- The highest position of the agreeing members lets one of them label old state with a later batch, and does not match the source's proofs.
- Equal positions make every forwarded read in a busy partition wait for a future batch, which can fail under load.
