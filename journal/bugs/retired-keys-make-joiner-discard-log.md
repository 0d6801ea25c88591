# Retired keys made a joiner discard its log

- **Found by** an independent model tester of the known issues.
- **How it showed.** With retired validators in its nodes file, a joiner logged `discarding the tail of the batch log` up to 13 times in 6 wipes.
- **Cause.** Batches below the pivot were appended on their votes alone, and the mismatch showed only at the pivot.
- **Fix.** A response below the pivot that ends in an earlier epoch is used only as far as parent hashes from the pivot authenticate it.
- **Test.** `TestRetiredCommitteeCannotSupplyBatchesBelowThePivot`.
- **Cost** (estimated). A tail that spans a committee change and several responses is downloaded twice.
