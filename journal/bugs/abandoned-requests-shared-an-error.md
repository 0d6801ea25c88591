# After a token was revoked, executed payments had the effect "not applied"

**Found by** an independent model tester of the clients.

**Symptom.** Revoking the token of a client with concurrent submissions gave `EffectNotApplied` for about 20 payments that had a receipt.

**Cause.** `request.abandon` modified the one `*Error` that ended the session and returned it to every caller. The last request, which had
never been sent, overwrote the effect of those in flight. The message also grew with each request.

**Fix.** Each request modifies a copy. No other attempt was made.

**Test.** `TestAbandonedRequestsDoNotShareAnError`.

**Cost** (estimated). One allocation for each abandoned request.
