# With `Addresses` and `DisableDiscovery`, the Go client could not confirm a payment without a proof

**Found by** an independent model tester of clients.

**Symptom.** With every validator in `Addresses` and a token for one chain, which withholds proofs, executed payments ended as `unknown`. f5c4ce1 has the bug too.

**Cause.** Confirmations went only to nodes whose configured key is a member's, and an address has no key. Reads already identified an address by its attestation.

**Fix.** Confirmations do the same, and each attesting member counts once, whatever its number of addresses. No other fix was tried.

**Test.** `TestAddressesConfirmAnAnswerOnceForEachMember`.

**Cost.** None.

**Regression**, found by an independent model tester of this fix. An address that forwards the partition, or is no member's, then failed each confirmation, so `Submit` of an
expired transfer retried until its context ended. Such an address now counts as an answer that agrees with nothing: `TestAddressThatCanNeverConfirmIsNoReasonToRetry`.
