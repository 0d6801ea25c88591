# Open: forwarded statements exhaust the response budget

- **Found by** an independent model tester of [the fix that compares their rows](one-member-altered-forwarded-history.md), which caused it.
- **Symptom.** Without a fault, 13 of 36 forwarded statements failed with `OVERLOADED` at 12 concurrent ones, 10 validators and 4 GiB. At 7 validators and 256 MiB, every single one failed with `UNAVAILABLE`.
  By calculation, 40 validators allow two at once at 4 GiB, and none at 1 GiB. Only statements of at least 1,000 rows are affected.
- **Cause.** Each of the f comparison streams is charged its HTTP/2 receive window, 4 MiB, until the statement ends.
- **Not fixed; nothing was built.** The fix is kept, because the old bug was a silent wrong answer and this one is an error. Dropping the charge would let those streams exceed `memory_limit`.
  To try: a smaller receive window for them, or a digest of each page instead of its rows.
- **Test.** `TestKnownBugComparisonsOfAForwardedStatementExhaustTheResponseBudget`.
