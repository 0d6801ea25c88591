# A payment that was credited after the outcome retention ended `unknown`

**Found by** an independent model tester of the clients.

**Symptom.** With a payer's token, a payment that had waited through a long outage of the recipient's partition ended `unknown`. A repetition reported `credited`.

**Cause.** The token may not read the credit's block, so the client asked f+1 validators. They had dropped the outcome, and only a first answer of `OUTCOME_UNKNOWN` led to a lookup of the legs.

**Fix.** If the validators' answer replaces a reported outcome with `OUTCOME_UNKNOWN`, the client verifies that answer as it would a first one, which consults history.

**Test.** `TestOutcomeThatIsDroppedBeforeItsConfirmationIsLookedUp`.

**Cost** (estimated). One more lookup before such an `unknown`.
