# One peer made every validator report a second process with its key

- **Found by** an independent model tester of faulty peers.
- **Symptom.** An archive ended each handshake with the verdict "duplicate key". Every validator raised the critical problem.
- **Cause.** A node believed one peer's verdict on its own key.
- **Fix.** It needs that verdict from f+1 validators within 10 s. A peer that sees two processes still reports them itself.
- **Test.** `TestOwnKeyIsADuplicateOnlyOnTheReportsOfMoreThanFValidators`.
- **Cost.** A real second process that reaches at most f validators only logs their refusals. No other fix was tried.
- **Not changed.** One member can still report the loss of the margin, because only a collector knows of it.
