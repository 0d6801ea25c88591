# `receipt --first-epoch` refused its own receipt

**Found by** an independent model tester of the clients.

**Cause.** The receipt omitted the earlier committee changes, as requested, and a client that trusted genesis did not fetch them.

**Fix.** `GetReceipt` first fetches the changes up to that epoch. **Test.** `TestReceiptFromALaterEpochIsVerified`.

**Cost** (estimated). One call. **Failed attempts.** None.
