# The client did not recognize some timeouts of proofs, and filled its lookup slots

**Found by** a model, from one failure of `TestResultsAreConfirmedInGroupsWhenProofsTimeOut` on a busy machine.

**Symptom.** Under overload, results waited another 10 s and then occupied every slot for history lookups, before the client confirmed them in groups.

**Cause.** The client switches to groups after a proof's timeout, which it recognized only by the end of its own context. The download of a block has a separate
timeout, which ends first. By reading, the download of a batch can also end first, because a node gets the deadline rounded down to milliseconds.

**Fix.** Both downloads mark their own timeouts, with `markProofTimeout`. No other fix was tried.

**Test.** `TestResultsAreConfirmedInGroupsWhenABlockTimesOut`. The earlier test keeps its limits.

**Cost.** None.
