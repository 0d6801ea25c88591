# A running Go client kept a committee change that a resume had undone

- **Found by** the model that let a resume statement undo a committee change, by reading. [Nodes had a similar problem](undone-trust-root-fails-silently.md).
- **Symptom.** The client's reads failed until it restarted, because it required attestations of a committee that no longer existed.
- **Cause.** It only ever added epochs, and never saw resume statements.
- **Fix.** `ListEpochChanges` also returns those statements. If one discards a change that the client knows, the client drops that epoch and the later ones, and lowers its minimum heights to
  the statement's. It asks after a failed read or lookup, and with each discovery. The governance of every dropped epoch must have signed too, so retired keys cannot restore their committee.
- **Tests.** `TestClientDropsACommitteeChangeThatAResumeHasUndone`, `TestEpochChangesComeWithTheResumeStatements`. `TestResumeUndoesACommitteeChangeWhoseBatchIsLost` checks a client of real nodes.
- **Cost** (estimated). After a committee change, a failed read makes one more call, at most once per second and for at most 2 s.
- **Unchanged.** A client whose `TrustedEpoch` is the undone one needs a new trust root. So does one whose undone governance has not signed the statement.
- **Failed attempts.** None.
