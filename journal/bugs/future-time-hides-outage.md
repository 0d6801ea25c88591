# While certified time was ahead, every payment expired and no check failed

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `status --check` and `doctor` exited 0, and `cairn_batch_age_seconds` was 0 after 20 s without a quorum.
- **Cause.** The metric used only the batch's timestamp, and `certified_time` was a warning however many members raised it.
- **Fix.** The metric also uses the local time since the batch was applied. The warning of f+1 members is a critical problem, which fails both commands.
- **Test.** `TestCertifiedTimeThatIsAheadOfMoreThanFMembersFailsTheCheck`. Only the tester's script checks the metric.
- **Cost.** None. No other fix was tried.
- **Later.** [The ages of undelivered messages](future-time-hides-message-ages.md) had the same mistake.
