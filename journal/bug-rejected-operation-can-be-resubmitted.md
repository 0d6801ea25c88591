# Open: a faulty validator can submit a rejected operation until it expires

- **Found by** the model that fixed [rejected payments that executed](bug-rejected-payment-executed.md), by reading.
- **Symptom.** Every validator refuses a signed transfer. The reason then goes away, one validator submits its copy, and the transfer executes.
- **Cause.** A refusal at admission is not certified, and a signature stays valid until the ID expires.
- **Test, expected to fail.** `TestKnownBugValidatorCanSubmitARejectedOperationUntilItExpires`, in which the signer becomes the owner after the refusal.
- **Why no fix was built.** No voter can tell the copy from the payer's own retry, which must work. Only a certified outcome makes an ID final, and certifying refusals
  would let anyone fill the log, or use up another payer's ID. A payer avoids a double payment by retrying under the same ID, or by waiting for its expiry.
