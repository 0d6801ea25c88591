# `payroll --dry-run` ignored the payer's total backlog

- **Found by** an independent model tester of the fixes to payrolls.
- **Symptom.** With 66,500 undelivered payments, and fewer than 10,000 in each channel, the dry run passed and the real run was refused.
- **Cause.** The dry run applied the limit on a chain's whole outbox only to relays.
- **Fix.** It applies that limit to the payer too. No cost.
- **Test.** `TestDryRunAppliesTheLimitOnAllOfAPayersMessages`.
