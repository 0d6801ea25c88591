# A refused resume statement took effect

- **Found by** an independent model tester of the resume fixes.
- **Symptom.** `resume submit` failed with `data directory is newer`, yet every node saved the statement, and a returning disk deleted a confirmed payment.
- **Cause.** The node saved and published the statement before its replicas judged it.
- **Fix.** Every hosted replica judges it first, without side effects. The first node also refuses if another node of its validator
  would, because of its data directory. Once the statement is saved, the submission succeeds, and a replica's late refusal is logged.
- **Tests.** `TestRefusedResumeStatementIsSavedByNoNode` (processes), `TestNoNodeOfAValidatorAcceptsAStatementThatAnotherWouldRefuse`.
- **Cost.** A node with a failed replica takes no submission: use another member (estimated).
