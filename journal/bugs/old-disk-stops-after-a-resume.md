# A member on its disk from before a resume stopped with "conflicting certificates"

- **Found by** an independent model tester of the recovery fixes.
- **How it showed.** One peer answered first. The node stopped until restart, with a message for which the manual has no repair.
- **Cause.** The node needs the statement from f+1 members, but one peer's batches of the resumed history reached it first.
- **Fix.** While its fence still queries, the node ignores a conflict for 3 s, and for as long as a signed statement that discards its tip is pending. It signs and serves nothing in that state, and does not count an answer with a conflicting certificate.
- **Test.** `TestStartingNodeDefersAConflictThatAStatementCanExplain`.
- **Cost** (estimated). A starting node reports a real conflict 3 s later.
- **Rejected.** Handling statements after the stop would still raise the alert, and broadcast the discarded certificates as evidence.
