# With one archive, each statement of an export waited for the next batch

**Found by** an independent model tester of the fixes. On an idle network, `statement --all` took 25.0 s for 400 chains.

**Cause.** A regression. After a statement, the client's next read [surveys a quorum and waits for the next batch](reads-went-back-after-a-statement.md).
The proof of the following statement reads the chain's state, so it was such a read.

**Fix.** That read skips the survey. It needs only a state after the period, which its minimum height ensures, and the caller never sees its result.

**Test.** `TestProofOfAFurtherStatementDoesNotWaitForTheNextBatch`. The tester's case takes 0.6 s (measured).

**Cost.** None is known. The caller's own next read still surveys.
