# `payroll --dry-run` passed a payroll that backpressure refused

**Found by** an independent model tester of the clients.

**Cause.** It did not read the backlog of the sender's channels. **Fix.** It refuses a first hop that has reached the default limit.

**Test.** `TestDryRunAppliesQuotasAndTheAdmissionWindow`. **Cost** (estimated). One more read for a sender with 10,000 undelivered messages.

**Fixed later.** The check was wrong for [a configured limit](dry-run-ignored-configured-backlog-limit.md), and omitted [the limits per chain](dry-run-ignored-chain-backlog.md) and per relay.
