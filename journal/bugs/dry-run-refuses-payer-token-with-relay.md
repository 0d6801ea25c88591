# `payroll --dry-run` refused a payer's token if a row had a relay

**Found by** an independent model tester of the [fix that added the relay's limits to the dry run](stopped-subscribers-stall-sent-payroll.md).

**Symptom.** With `submit,read:1`, the dry run failed for lack of a permission, and the real run paid.

**Cause.** The check assumed that a node answers such a token with zeros, but it refuses the call.

**Fix.** The dry run skips that check and says so. No other attempt was made.

**Test.** `TestPayerCommandsWithATokenForOneChain`.

**Cost.** With such a token, the dry run does not foresee a relay's backpressure.
