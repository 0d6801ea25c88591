# A time limit on an archive's fork check created money

- **Found by** an independent model tester of the fix to [slow starts](archive-start-reads-all-missed-segments.md), which caused it.
- **Symptom.** Every machine returned to a backup, and the store held later batches with a committee change. One partition continued from the store and the other from the backup, and the supply changed.
  If both checks timed out, the network certified a second history. With only that archive left, `resume propose` asked for its restart for ever.
- **Cause.** After the timeout, the archive presented its old log as its latest state.
- **Fix.** The limit is removed.
- **Test.** `TestLogOfARetiredEpochIsContinuedFromASlowStore`.
- **Cost.** The slow start came back, until the check [read in parallel](archive-start-reads-all-missed-segments.md).
- **The same cause.** A store that failed during the check also [left the old log](store-outage-at-start-changes-supply.md).
