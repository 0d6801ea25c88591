# Two nodes with an old scope failed reads that the others would answer

**Found by** an independent model tester of the fixes. While a wider scope had reached two of four validators and the archive, 10 of 40 reads failed with "permission denied".

**Cause.** An [earlier fix](paused-node-stalls-payer-lookup.md) ended `nodepool.CallKeys` at the second denial.

**Fix.** After those denials it calls all the other nodes at once. Only when at most a third of the validators have not failed, as many as may be paused,
does it limit their time to 1 s.

**Failed attempt.** Starting that second at the second denial passed the tester's case, with no failure in 60 commands (measured). But any read that takes longer
was still denied, also if the denials came from one faulty validator and one faulty archive. By reading, no caller took such a denial for an answer about the ledger.

**Tests.** `TestDeniedKeyCallDoesNotWaitForAPausedNode`, case "two validators deny", and `TestDenialsDoNotEndAKeyCallThatMostNodesCanStillAnswer`.

**Cost** (by reading). With a paused node, each denied call takes 1 s longer. With more than a third paused, it waits for their connections to time out.
A slow read is still denied while the wider scope has reached at most a third of the nodes, which look like paused ones.

**Regression**, found by an independent model tester of this fix. With one validator and the archive paused, more than a third of the nodes remained, so a payer's `receipt` took 15 s instead of 2 s.
That third now counts only validators: `TestDeniedKeyCallDoesNotWaitForAPausedValidatorAndArchive`.
