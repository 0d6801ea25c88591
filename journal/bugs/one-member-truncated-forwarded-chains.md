# One member truncated a forwarded list of chains

- **Found by** an independent model tester of the fix that confirms forwarded reads with f+1 members.
- **Symptom.** `GetChains` without `include_proof` on a drained validator returned one of five chains, and no error.
- **Cause.** The comparison accepted any prefix, because proofs can end the list early.
- **Fix.** It accepts a prefix only if the request has `include_proof`.
- **Test.** `TestOnlyProofsEndAForwardedListOfChainsEarly`.
- **Cost.** None.
