# An interrupted `load --trace` exited 0

- **Found by** an independent model tester of the payment commands.
- **Symptom.** After SIGTERM the command reported success, although it had sent no payment.
- **Cause.** It checked only for failed payments, and a row that was never submitted is not one.
- **Fix.** It fails, with their count, if rows were not submitted, and if a synthetic load sent nothing.
- **Test.** `TestInterruptedTraceFails`.
- **Cost.** None.
- **Failed attempts.** None.
