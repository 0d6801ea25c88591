# The archive restart that `resume propose` asks for cancelled the demand for a statement

- **Found by** an independent model tester of the fix to [a store's unequal ends](unequal-uploads-change-supply.md).
- **Symptom.** Every machine returned to an image, and the members refused the end of one store. An archive then restarted and continued from a second, later store.
  The validators became ready without a statement, and the audit found 50,001,015 or 49,998,014 of 50,000,000.
- **Cause.** The refusal needed an archive's marked answer at the highest height. A member could learn the higher certificate from another peer while it still held the archive's earlier answer.
- **Fix.** The [witness rule](restored-validators-adopt-uneven-archives.md) does not depend on an archive's answer: no member has locked or logged either end.
- **Test.** `TestOperatorStepDoesNotCancelTheDemandForAResumeStatement/later_store_end`.
- **Cost.** That of the witness rule.
- **Limit** (by reading). The witness rule exempts a sole partition, whose end is always a consistent cut, and a batch that ends an epoch. If the later store ends with
  exactly such a batch in every partition that is ahead, only the archive's mark demands the statement, and the race remains.
