# With its output on a full disk, `pay` hid a credited payment

- **Found by** an independent model tester of the payment commands.
- **Symptom.** `pay` moved the money and exited 1 with only the write error, so a caller without `--id` could only pay again.
- **Cause.** `submitOperation` returned the bare error of standard output.
- **Fix.** The error on standard error names the ID and the status, for every command that submits an operation.
- **Test.** `TestPayReportsItsOutcomeIfStandardOutputFails`.
- **Cost.** None. The exit status stays 1, because the output is missing.
- **Failed attempts.** None.
