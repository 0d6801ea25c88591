# Two nodes with an old scope failed reads that the others would answer

**Found by** an independent model tester of the fixes. While a wider scope had reached two of four validators and the archive, 10 of 40 reads failed with "permission denied".

**Cause.** An [earlier fix](bug-paused-node-stalls-payer-lookup.md) ended `nodepool.CallKeys` at the second denial.

**Fix.** After those denials it calls all the other nodes at once, and gives them 1 s.

**Test.** `TestDeniedKeyCallDoesNotWaitForAPausedNode`, case "two validators deny". The tester's case has no failure in 60 commands (measured).

**Cost** (by reading). With a paused node, each denied call takes 1 s longer. During such a rollout, a read is still denied if the nodes with the wider scope need more than 1 s.
