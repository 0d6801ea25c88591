# Two tests raced with the validators' pruning

- **Found by** one run of the full CI.
- **`TestOneArchiveCannotFalsifyAStatement`** needs a true statement from the validators, and its only archive lies. In a run of 31 s instead of 2 s, the client
  returned an error. A pause of 75 s before the statement gives the same error, because the validators have then pruned the period. That is the probable cause, but validators that time out would look the same.
  **Open:** the delay of about 30 s suggests a timer, which was not identified. 144 other runs took at most 5 s.
- **`TestStatementIsRefusedAfterASecondLossOfEveryMachine`** returns its only archive to a backup. The validators had pruned one batch after that backup, so no node had it, and `resume propose` correctly found no cut.
  The logs show that; it was not reproduced.
- **Fix.** Both networks now require two archives for pruning, so their validators keep every batch. The faults, limits and assertions are unchanged. The first test then passes with that pause too.
- **Review.** Another model read both changes, and found them as strict as the old tests.
