# A quota refusal revealed a balance to a caller without the owner's key

- **Found by** an independent model tester, by reading.
- **How it showed.** In a mempool test with a chain at its quota, an unsigned transfer above the balance got `QUOTA_EXCEEDED` with "insufficient_funds", and one within it got `INVALID_SIGNATURE`.
  So a token with only `submit` could find the balance by a binary search.
- **Cause.** The quota was checked before the signature. It applies only to transfers that move no money.
- **Fix.** A client's operation that a quota refuses, or that must wait for refunds, first passes the signature check. It is then judged again, and is not forwarded if the quota still refuses it.
- **Rejected.** A shorter message leaves the difference between the two reasons.
- **Test.** `TestQuotaRefusalNeedsAValidSignature`.
- **Cost** (by reading). Such a refusal takes a signature check, and waits in its queue.
