# Open: a new trust root delays the previous epoch's messages

- **Found by** an independent model tester, who saw one delivery take 14 s. I did not reproduce it; the rest is from reading.
- **Cause.** A node that starts from the current trust root cannot verify a batch of the previous epoch. Its provider falls back to checkpoint proofs,
  so an undelivered message of that epoch waits for its sender's next checkpoint, or for a leader with the older root. Nothing is lost.
- **Not built.** Trusting the previous committee would give its retired keys the power that a new root removes. Requesting those checkpoints early would
  help a leader with the new root, but not voters that reject the proofs of a leader with the old one.
