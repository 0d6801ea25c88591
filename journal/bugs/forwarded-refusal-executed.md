# A forwarded transfer was "not applied", and executed

Two independent model testers, of the API and of the clients' record, found this. With one validator cut off for 3 s while a recipient
was opened, 10 to 52 transfers per run were answered `UNKNOWN_RECIPIENT` with effect `NOT_APPLIED`, and were credited.

**Cause.** `confirmRefusals` repeats a refused operation on other members. It counted those that agreed, and ignored one that executed
the operation, failed or was abandoned.

**Fix.** Every repetition is accounted for. "Not applied" stands only if each one was refused without effect, or could not be dialed.
Otherwise the effect is unknown, and if a member reports an outcome, the node submits again to fetch it.

Returning that member's `SENT` was rejected, since one more member could then forge a success. A request that only checks an operation was
not built: a node of the previous release would ignore its flag and admit the operation, so the accounting is needed anyway.

**Test.** `TestEffectOfForwardedRefusal`.

**Cost** (estimated). If a confirming member takes over 1 s, a forwarded refusal has an unknown effect.

**Replaced.** A forwarded refusal now [always has an unknown effect](rejected-operation-can-be-resubmitted.md), and is confirmed without the signature.
