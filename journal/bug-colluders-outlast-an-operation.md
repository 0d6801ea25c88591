# Open: colluders can hold terms for longer than an operation lives

- **Found by** a model reviewer, by reading.
- **Symptom.** Faulty leaders that name each other hold up to twice their number of terms. If each is deposed after 6 s, that exceeds an operation's 60 s from six colluders on.
  The operation then expires without effect, and its payer must send a new one.
- **Cause.** A leader chooses its successor among the members that have not led in the cycle.
- **Test, expected to fail.** `TestKnownBugColludersHoldTermsForLongerThanAnOperationLives`.
- **Why no fix was built.** No schedule that is known in advance ends it. If the first f leaders are the faulty ones, they look correct until they lead, and 13 terms of 6 s take 78 s.
  A fixed schedule would only halve the worst case, and give terms to members that are down. A schedule from a shared random value would make long runs improbable,
  but needs threshold signatures or a verifiable random function, which the protocol lacks.
- **To avoid it,** give the genesis an operation lifetime above 2f terms.
