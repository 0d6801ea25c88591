# One member made an honest node report a false credit

- **Found by** an independent model tester of the API fixes.
- **Symptom.** With one node of an honest validator down, its other node answered `CREDITED` for a refunded transfer, and for an ID that nobody had sent.
- **Cause.** The [earlier fix](one-member-forged-an-outcome.md) confirmed only negative answers about a credit. It relied on the `indirect` mark, which a submission's status does not carry.
- **Fix.** Every status of a credit from another validator needs f+1 members.
- **Test.** `TestOneMemberCannotForgeACredit`.
- **Cost.** f more calls for each group of credit queries that a validator cannot answer itself (estimated).
