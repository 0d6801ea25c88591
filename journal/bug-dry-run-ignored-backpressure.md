# `payroll --dry-run` passed a payroll that backpressure refused

**Found by** an independent model tester of the clients.

**Cause.** It did not read the backlog of the sender's channels. **Fix.** It refuses a first hop that has reached the default limit.

**Test.** `TestDryRunAppliesQuotasAndTheAdmissionWindow`. **Cost** (estimated). One more read for a sender with 10,000 undelivered messages.

**Not fixed.** Nodes do not report their tuning, so the check is wrong for another limit. The limits per chain and per relay are not checked.
