# `payroll --dry-run` passed payrolls that the real run declined or rejected

**Found by** an independent model tester of the clients.

**Symptom.** The dry run exited 0 with an exhausted placeholder quota, with 10,000 undelivered messages, and with an ID 45 s ahead.

**Cause.** It read neither the quota nor the outbox, and allowed an ID twice as far ahead as a node does.

**Fix.** It evaluates the quota on the proven state with the ledger's own function, checks the outbox's size, names the first new
recipient, and uses the node's bound. Overload and backpressure depend on each node's tuning, and are not predicted.

**Test.** `TestDryRunAppliesQuotasAndTheAdmissionWindow`.

**Cost** (estimated). One more read per 1,000 rows, only for a payer at one of these limits.
