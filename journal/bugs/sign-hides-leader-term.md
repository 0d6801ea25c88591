# `committee sign` signed a leader term that it did not print

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A proposer set the term to 1 h and deleted the unsigned field `previous`. The signers saw nothing of it.
- **Cause.** The term appeared only among the effects, which are derived from `previous`.
- **Fix.** Every printed record includes its leader term.
- **Test.** `TestSignerSeesTheLeaderTerm`.
- **Cost.** None. No attempt failed.
