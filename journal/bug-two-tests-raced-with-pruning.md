# Two tests raced with the validators' pruning

- **Found by** one run of the full CI.
- **`TestOneArchiveCannotFalsifyAStatement`** needs a true statement from the validators, and its only archive lies. In a run of 31 s instead of 2 s, the client correctly
  returned an error. A pause of 75 s before the statement gives the same error, because the validators have then pruned the period. Why that run was slow is unknown; 144 others took at most 5 s.
- **`TestStatementIsRefusedAfterASecondLossOfEveryMachine`** returns its only archive to a backup. The validators had pruned one batch after that backup, so no node had it, and `resume propose` correctly found no cut.
  The logs show that; it was not reproduced.
- **Fix.** Both networks now require two archives for pruning, so their validators keep every batch. The faults, limits and assertions are unchanged. The first test then passes with that pause too.
