# With one archive and a trusted epoch, the statement of an idle chain failed

**Found by** an independent model tester of the fixes. `cairn statement` of a period inside the trusted epoch failed with "unknown epoch 0, before the trusted epoch 1".

**Cause.** The proof starts with the chain's last block before the period. If that block preceded the trust root, `proveStatement` took the error as final, and did not search for a later batch before the period.

**Fix.** It searches after any failure of the first comparison. The second one is as strict. A first attempt tested for `errBeforeTrustRoot`, which `explainStreamFailures` drops.

**Test.** `TestStatementIsProvenIfThePreviousBlockPrecedesTheTrustRoot`.

**Cost** (by reading). A false statement is compared twice before it is refused.
