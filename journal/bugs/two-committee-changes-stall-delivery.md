# Undelivered payments waited for a scheduled checkpoint after two committee changes

- **Found by** an independent model tester of the archive fixes, as a lead. It was then reproduced on real processes.
- **Symptom.** At a checkpoint interval of 5 minutes, none of 8 payments arrived within 40 s (measured). The same followed one change and the end of the epoch grace.
- **Cause.** A batch proves its messages only while its committee has authority. After that they need a checkpoint of their sender, which nothing requested.
- **Fix.** A provider that has found pending messages in an unprovable batch without a checkpoint asks its leader for the checkpoints up to that batch, and names the first senders.
  All 8 payments then arrived in 1.0 s (measured, one run).
- **Test.** `TestPaymentOfACommitteeWithoutAuthorityDoesNotWaitForTheScheduledCheckpoint`.
- **Cost** (estimated). At most one early checkpoint of each changed chain, within the limits on requested checkpoints. The request is one that earlier releases accept.
