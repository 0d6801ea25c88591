# A second restart without records accepts a store that ends an epoch (open)

- **Found by** a model's reading of the fix to [a second restart](second-restart-accepts-uneven-store.md). A test of the consensus machines confirms it; it was not run on real processes.
- **Symptom.** Every machine returns to an image without progress records, and the store ends with the last batch of an epoch. The members refuse that end.
  After one more restart they continue without a statement. If that holds in every partition that is ahead, their ends need not be a consistent cut, so the supply can change.
- **Cause.** A refusing member logs the archive's batches. Without a record, `isHighestOnlyStored` takes the tip of the current start for the node's own height.
  The witness rule would still refuse, but exempts the last batch of an epoch, whose witnesses may all have retired. With records, the demand stays.
- **Repairs considered,** by reasoning only. None was built.
  - Removing the exemption would demand a statement after a power loss at a committee change whose old members are gone.
  - Using the voting state in `isHighestOnlyStored`. A joining member has not voted, so it could refuse after an ordinary restart.
- **Avoidance.** Once the nodes demand a statement, submit it before restarting a validator.
- **Tests.** `TestKnownBugSecondRestartWithoutRecordsAcceptsAStoreThatEndsAnEpoch`, and its control `TestSecondRestartWithRecordsRefusesAStoreThatEndsAnEpoch`.

**Later.** Closed by [the recovery rule](../recovery-rule.md). The expected-failure tests named above now require the refusal, under other names.
