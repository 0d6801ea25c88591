# A submission's wait for credits ignored `routing`

A model tester noted this while reading, and an independent model tester of the clients reproduced it. With `ROUTING_VALIDATOR` and the
recipient's host down, `Submit` returned `CREDITED` on another validator's word.

**Cause.** `waitForLegs` always allowed any node.

**Fix.** With `ROUTING_VALIDATOR`, the wait stays within the validator, and an indirect answer becomes a retryable error beside `SENT`.
`ROUTING_LOCAL` still selects only the admitting node: released clients send it with `WAIT_CREDITED` to the payer's host, and disregard indirect answers.

**Test.** `TestWaitForCreditsStaysWithinTheValidatorOnRequest`.

**Cost.** None.
