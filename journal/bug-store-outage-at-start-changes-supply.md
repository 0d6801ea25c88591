# Open: after a rollback of every machine, a store outage at the start changes the supply

- **Found by** an independent model tester of the fix to [the fork check's time limit](bug-fork-check-timeout-created-money.md).
- **Symptom.** Every node returns to a backup, with its progress records, and the history store holds later batches. The store fails for 15 s from the first request for partition 1.
  Partition 0 continues from the store and partition 1 from the backup, and the audit finds another supply. f5c4ce1 does the same.
- **A regression too.** With `FAULT=segment` only the downloads of the fork check fail. That changes the supply only since that check exists.
- **Cause.** `LoadHistory` waits for a failing store only if the partition has no state. Otherwise the archive presents its old log as its latest state.
- **Not fixed; nothing was built.** To try: wait for the stores in every partition once one has been continued from them, or check the cut before the members pass their fences.
- **Test.** `operations/store_outage_at_start_changes_supply.py` in `test/knownbugs`, expected to fail.
