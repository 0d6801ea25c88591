# Open: a quota refusal reveals a balance to a caller without the owner's key

- **Found by** an independent model tester, by reading.
- **How it showed.** In a mempool test with a chain at its quota, an unsigned transfer above the balance got `QUOTA_EXCEEDED` with "insufficient_funds", and one within it got `INVALID_SIGNATURE`.
  So a token with only `submit` could find the balance by a binary search.
- **Cause.** The quota was checked before the signature. It applies only to transfers that move no money.
- **Failed attempt.** Giving the refusal only after the signature check closed the leak. But forwarding nodes, also those of f5c4ce1, confirm a refusal with an unsigned copy, so that it cannot execute.
  That copy then got `INVALID_SIGNATURE`, and every forwarded quota refusal became a retryable `UNAVAILABLE`, as an independent model tester of the fix showed on processes. The fix is undone:
  that wrong answer needs only plain use, and the leak needs a chain at its quota.
- **Rejected.** A shorter message leaves the difference between the two reasons. Confirming with the signed operation could execute it. A fix needs a way to verify a signature without admitting the operation.
- **Test.** `TestKnownBugQuotaRefusalRevealsABalanceWithoutASignature`, expected to fail.
