# A faulty validator could submit an operation that was reported as rejected

- **Found by** the model that fixed [rejected payments that executed](rejected-payment-executed.md), by reading.
- **Symptom.** Every validator refuses a signed transfer, and the payer is told `rejected`. The reason goes away and the payer pays under a new ID. One validator submits its copy, and both execute.
- **Cause.** A refusal at admission is not certified, and a signature stays valid until the ID expires. No number of refusals proves "not applied".
- **Fix.** A verifying client reports a node's refusal with its reason and an unknown effect, and so does a node that passes on another validator's. `rejected` remains for a conflict, for an
  operation that no node has received, and for a caller that trusts its node.
- **Confirmation.** f+1 members still confirm the reason, but get the operation without its signature, so that copy cannot execute. Every release checks the signature last, so no new
  field is needed. If the signature is all that they object to, the refusal is unconfirmed, and the client retries the signed operation on them.
  A refusal of the signature itself, and a final one, are checked with the signed operation. The first has an unknown effect anyway, and the second cannot execute.
- **Tests.** `TestRefusalByEveryMemberHasAnUnknownEffect`, `TestRefusalIsConfirmedWithoutTheSignature`, `TestOperationIsRetriedAfterAFalseRefusal`, `TestForwardedRefusalIsConfirmedWithoutTheSignature`.
- **Cost.** A payment to an unopened chain, or with the wrong key, is `unknown` instead of `rejected`, with the same error. The payer must keep its ID until it expires.
- **Not possible.** Stopping the validator: no voter can tell its copy from the payer's own retry, which must work. Certifying refusals would let anyone fill the log, or use up another payer's ID.
