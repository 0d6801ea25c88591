# Nothing limited a relay's outbox

- **Found by** an independent model tester of the ledger, and by one of the core for a stopped subscriber.
- **Symptom.** Two payrolls through a relay with 64 subscribers took its outbox above 220,000 messages, and every validator then refused all payers for lack of memory.
  One stopped subscriber let 120,000 events wait in one channel. See also [placeholders](placeholder-quota-bypassed-through-relay.md).
- **Cause.** Admission checked only the relay's channel to the final recipient. A forwarded credit counted as one message although it sends up to 65,
  and the relay's ack ended the payer's own backpressure.
- **Fix.** Admission also checks the relay's subscriber channels and its whole outbox, and a large transfer never relies on a cached answer. A leader counts what each credit
  will send. From three quarters of the outbox limit it takes only 16 credits of a payer per batch, so the backlog stays with that payer. Voters do not suspect it for that.
  Execution is unchanged, so this protects every protocol version. [The rules](../../docs/internals/earlier-versions.md#delivery-and-backlogs).
- **Tests.** `TestPayrollWaitsInItsPayersOutboxWhileTheRelayIsCongested` and `TestRelayRefusesTransfersByWhatItHasToSend`.
- **Cost.** A payroll through a relay with 64 subscribers advances by about 400 legs every 2 s (measured on a loaded machine). A subscriber that is 10,000 events behind
  stops new payments through its relay until it catches up or the owner removes it. While a relay's outbox stays congested by an outage, the rest of an admitted payroll advances by 16 legs per retry.
- **Rejected, by reasoning.** Taking nothing for a congested relay stalls every payer's certified payments, and deadlocks two relays that pay through each other.
  Refusing a transfer whose events alone exceed the limit would cap such a payroll at 1,008 legs for good.
