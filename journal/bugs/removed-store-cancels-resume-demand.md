# Removing an unreachable store cancelled the demand for a resume statement

- **Found by** an independent model tester of the fix to [a store's unequal ends](unequal-uploads-change-supply.md).
- **Symptom.** Every machine returned to an image, and the members refused the store's end. The store failed, and the operator removed it from `store_urls`, as `resume propose` advises.
  The validators became ready without a statement, and the audit found 50,004,364 of 50,000,000.
- **Cause.** An archive without stores did not read its `continued-from-store-*` markers. The same tester noticed that a failed read of the log's last header also dropped the mark.
- **Fix.** Every archive looks for the marker of the tip that its replica has recovered, which needs no further read of the log. The [witness rule](restored-validators-adopt-uneven-archives.md)
  alone also passes the tester's script, but has [two exemptions](later-store-end-passes-stale-answer.md).
- **Test.** `TestOperatorStepDoesNotCancelTheDemandForAResumeStatement/removed_store`.
- **Cost.** One `stat` for each partition at an archive's start.
