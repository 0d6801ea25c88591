# Open: colluders can hold terms for longer than an operation lives

- **Found by** a model reviewer, by reading.
- **Symptom.** Faulty leaders that name each other hold up to twice their number of terms. If each is deposed after 6 s, that exceeds an operation's 60 s from six colluders on.
  The operation then expires without effect, and its payer must send a new one.
- **Cause.** A leader chooses its successor among the members that have not led in the cycle.
- **Test, expected to fail.** `TestKnownBugColludersHoldTermsForLongerThanAnOperationLives`.
- **Attempt 1, undone: voters accept only the next member of the rotation.** The expected-failure test then no longer showed the bug, but only because of where its colluders sit:
  members 0 to 12 held 2 terms in a row, and the first 13 of the rotation held 13, which is 78 s (terms measured). Members that are down, withdrawn or unfit got terms again, and seven other tests failed.
- **Attempt 2, undone: a successor inherits two thirds of an operation's wait,** so that each further colluder is suspected sooner. The simulator's and the replica's tests passed (measured).
  But a leader whose batches are at least half full is never suspected, so colluders that fill them with their own operations keep their slots of 10 s (by reading).
  The worst case stays, and a correct successor would have only 1 s before it is suspected.
- **What would end it.** No schedule that is known in advance does: the first f leaders can be the faulty ones, and they look correct until they lead. A schedule from a shared random value would
  make long runs improbable, but needs threshold signatures or a verifiable random function. Voters could instead refuse a batch that omits an operation which a quorum has reported. The protocol has none of these.
- **To avoid it,** give the genesis an operation lifetime above 2f terms.
