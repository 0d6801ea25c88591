# Through a relay, one payer created 120,000 placeholder chains in 7 s

- **Found by** an independent model tester of the ledger.
- **Symptom.** While one partition had no quorum, 12 transfers of 10,000 legs to its unopened chains were all sent through a relay.
- **Cause.** A placeholder is charged when its refund arrives. The rule that bounds the burst before that reads the payer's outbox, which the relay's ack empties.
- **Fix.** Admission applies the same rule to the relay: from 10,000 undelivered messages it refuses a transfer with several legs, unless every relayed recipient
  is known to be open. The [leader's limit on a relay's outbox](relay-outbox-unbounded.md) backs that up. The original case now creates 10,000, as without a relay.
- **Test.** `TestRelayRefusesTransfersByWhatItHasToSend`.
- **Cost.** One lookup of the relay for each transfer with more than 16 legs.
- **Later.** Transfers that are submitted at the same moment all pass that lookup: [a separate fix](concurrent-transfers-pass-placeholder-limit.md).
