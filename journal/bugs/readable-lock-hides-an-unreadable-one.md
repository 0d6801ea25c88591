# A readable lock hid an unreadable one

- **Found by** an independent model tester, by reading; shown by a package test only.
- **Symptom.** The statement named a lock of a lower round, and so excluded a batch that may have been confirmed.
- **Cause.** The survey refused a lock without its batch only if no node had returned any locked batch.
- **Fix.** Every holder must return its locked batch, or have a lost-disk statement. That also applies before the cut drops a locked batch that has a lost dependency (no test).
- **Test.** `TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch`, the rows with an unreadable lock.
- **Cost.** One holder without the body delays the proposal until its restart or a lost-disk statement (estimated).
