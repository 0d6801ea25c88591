# `archive recover` gave no time for damage at or just below the latest snapshot

- **Found by** an independent model tester of the recovery fixes.
- **Symptom.** The command named the damaged segment, but no time for `--before`.
- **Cause.** The advice needed a verified parent after the snapshot.
- **Fix.** The command plans up to the batch before the damage, from an earlier snapshot or genesis, and prints that time.
- **Test.** `TestRecoveryGivesATimeForDamageUpToTheSnapshot`.
- **Cost** (estimated). The error takes one more snapshot verification and a read of the batches since.
