# A node accepted a resume statement, and refused it after its restart

- **Found by** an independent model tester of the resume fixes.
- **Symptom.** A member was wiped again between `resume propose` and `resume submit`. The submission to it succeeded, but its partition stayed halted.
- **Cause.** The age of the data directory was checked only in `FenceQuerying`. Beside a running survivor the node is in `FenceWaiting`, so it accepted.
  The acceptance restarted its services, which then refused the statement.
- **Fix.** The replica and `CheckRecipient` check the age in both states, so the submission fails and names the cause.
- **Tests.** `TestStatementDoesNotCoverASecondLossWithoutProgressRecords` (it sets the fence state directly), `TestNoNodeOfAValidatorAcceptsAStatementThatAnotherWouldRefuse`.
- **Cost** (estimated). The operator proposes again, or submits to another validator.
