# One member made an honest node report a false credit through a trace

- **Found by** an independent model tester who checked a record of clients' requests.
- **Symptom.** With an honest validator's node of the recipient's partition down or drained, `Submit` answered `CREDITED` for a refunded transfer.
- **Cause.** A forwarded `OUTCOME_UNKNOWN` or `UNAVAILABLE` makes the node trace the credit from channel sequence numbers. Of another validator's
  numbers, only a denial of the chain was confirmed. A low sequence number for the payer or the relay gave `CREDITED` too early in the same way.
- **Fix.** If a lookup of a trace that can answer a caller is indirect, the node repeats it on a quorum. f+1 answers must give the same result, and the
  trace continues with the (f+1)-th lowest sequence number: that is no less than an honest bound and, with a whole quorum, no more than another.
- **Rejected** (by reading). Equal numbers from f+1 members: the numbers of a busy channel change between answers.
- **Test.** `TestOneMemberCannotDecideATrace`.
- **Cost** (estimated). 2f+1 calls for each round of lookups that the validator cannot answer itself. Credits that the index finds need none.
