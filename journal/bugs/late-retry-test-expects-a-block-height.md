# A test of late retries failed on a loaded machine

- **Found by** a full CI run at a load average of about 200.
- **Symptom.** `TestLateRetryIsAnsweredOneLegAtATime` expected block 0 for a credit, and the retry reported block 4.
- **Cause.** The test took the expected heights from the first result. That has 0 for a credit that follows from channel sequence numbers, as `CreditResult` documents.
- **Fix.** The test compares the retry with the payment's history, and also with each height that the first result has. The product is unchanged.
