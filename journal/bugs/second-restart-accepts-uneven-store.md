# A second restart without progress records cancelled the demand for a statement

- **Found by** an independent model tester of the fix to [a store's unequal ends](unequal-uploads-change-supply.md).
- **Symptom.** Every node was restored without `launched/`, and the members refused the store's end. After one more restart they became ready, and the audit found 49,997,872 of 50,000,000.
- **Cause.** A refusing member logs the archive's batches. Without a record, it took the tip of its current start for its own height.
- **Fix.** The [witness rule](restored-validators-adopt-uneven-archives.md) uses the voting state, which those batches do not advance. Images from f5c4ce1 have that state too.
- **Tests.** `TestOperatorStepDoesNotCancelTheDemandForAResumeStatement/restart_without_records`, `TestRestoredMembersRefuseAnArchivesEndThatNoneHasRecorded`.
- **Cost.** That of the witness rule.
- **Limit** (by reading). The rule has [two exemptions](later-store-end-passes-stale-answer.md), in which the second restart still ends the demand.
  A test [confirms that](second-restart-accepts-store-at-epoch-end.md) for the last batch of an epoch.
