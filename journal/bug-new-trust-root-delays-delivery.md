# Open: a new trust root delays the previous epoch's messages

- **Found by** an independent model tester, who saw one delivery take 14 s.
- **Cause.** A node that starts from the current trust root cannot verify a batch of the previous epoch. Its provider falls back to checkpoint proofs,
  so an undelivered message of that epoch waits for its sender's next checkpoint, or for a leader with the older root. Nothing is lost.
- **Test, expected to fail.** `TestKnownBugNewTrustRootDelaysPaymentsOfThePreviousEpoch`. Nothing arrives in 5 s, and the credit follows a checkpoint by 0.44 s (virtual time). With the old root it needs none.
- **Not built.** Trusting the previous committee would give its retired keys the power that a new root removes. Requesting those checkpoints early would
  help a leader with the new root, but not voters that reject the proofs of a leader with the old one.
