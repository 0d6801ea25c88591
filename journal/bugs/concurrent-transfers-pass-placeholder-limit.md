# Transfers that were submitted together passed a relay's limit on placeholders

- **Found by** the model that fixed [the sequential case](placeholder-quota-bypassed-through-relay.md), by reading.
- **Symptom.** While a partition had no quorum, each admitted transfer of 10,000 legs to its unopened chains was sent, up to the relay's general limit.
- **Cause.** Only admission looked at the relay. Afterwards the relay's ack emptied the payer's outbox, so the payer's leader executed the next transfer.
- **Fix.** The relay cannot see whether a chain is open, but it knows which credits are the first of their channels. Each node counts those without an ack by payer. From 10,000, the leader
  takes no credit of that payer that would open another channel. The payer's outbox then stays full, and its leader defers the other transfers until the refunds have exhausted the quota.
- **Test.** `TestRelayOpensOnlyOneTransfersChannelsForAPayerWithoutAnAck`. On real processes, 12 such transfers created 60,000 placeholders before the fix, and 20,000 with it (measured).
- **Cost.** A map entry for each such credit, and two map operations per relayed credit in a selection (estimated). After 10,000 payments to new recipients in a halted partition, a further one
  holds up what its payer sends through that relay until the outage ends. Other payers are not affected.
- **Bound.** A refund is the first sign of a placeholder, so a burst exceeds the quota on every route, and is charged to later hours. Without a relay it is below 20,000. Each relay that the payer uses adds up to 10,000.
- **Rejected, by reasoning.** Taking 16 credits per retry, as a congested relay does, brings the payer's outbox just below 10,000, which releases one more whole transfer.
