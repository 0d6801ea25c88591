# A backlog for one stopped chain starved other channels

- **Found by** an independent model tester of the ledger.
- **Symptom.** With 984,000 payments waiting for a stopped merchant, 736 of 1,000 legs between healthy chains stayed undelivered for 20 terms.
- **Cause.** Each session scanned the stopped chain's backlog again, from the oldest batch, and no term was long enough to get past it.
- **Fix.** A scan parks the messages for skipped recipients at the front of their batch. They stay parked across sessions until a subscription
  drops a recipient, and a leader keeps its skipped recipients between its terms. A backlog then costs a session one step per batch.
  The same mistake was in `proveSender`, which now seeks past a long channel that the stream cannot send.
- **Tests.** `TestBacklogOfAStoppedChainCostsLaterTermsNothing` and `TestCheckpointProofPassesASendersBacklogForAStoppedChain`.
- **Cost.** 16 bytes per pending batch.
- **Failed attempt.** Parking in the provider alone passed the original script but not the tests. Each new term first subscribed without
  the stopped chain, which discarded the parked state.
