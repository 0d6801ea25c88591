# A payer's token could not look up its own payroll

**Found by** an independent model tester of the clients. With `submit,read:1`, `receipt` and `payroll --dry-run --id` failed with "permission denied" for a transfer of chain 1 with several legs.

**Cause.** `Client.GetPayment` proved such a transfer by whole blocks, which a node withholds unless the token may read each recipient.

**Fix.** After that refusal, the client proves the operation by the payer's block, and each leg by its own receipt. `payroll` needs only the former, and
calls the new `Client.GetSentPayment`, which reads one leg and one block for any number of recipients.

**Test.** `TestPayerLooksUpItsOwnPayroll`.

**Cost** (estimated). `receipt` with such a token makes one call for each leg, four at a time. A batch of protocol version 1 has no receipt for one leg, and is still refused.

**Rejected.** Agreement of f+1 validators on a response without a receipt: the attestation of `GetPayment` covers its errors, but not its payment.
