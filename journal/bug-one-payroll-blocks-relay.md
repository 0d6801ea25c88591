# One payroll past stopped subscribers blocked a relay for all payers

- **Found by** an independent model tester of the recent fixes. It was a regression from [letting payrolls pass stopped subscribers](bug-stopped-subscribers-slow-sent-payroll.md).
- **Symptom.** With 16 subscribers in a halted partition, 6,000 legs took a relay's outbox to 96,000. Other payers' transfers through it, and its own, got `BACKPRESSURE` until the outage ended.
- **Cause.** The leader left the stalled events out of the relay's load, but admission and the mempool counted them. So the payroll used up the range from 49,152 to 65,536 that is reserved for small transfers.
- **Fix.** Every node samples the congested relays, and leaves out the same events, within the same share of `memory_limit`. `ChannelState.stalled_subscriber_events` carries the count to an admitting node of another
  partition and to `payroll --dry-run`. The relay's own transfers also ignore the events for removed subscribers, which had the same mistake.
- **Tests.** `TestEveryNodeExemptsTheStalledEventsThatTheLeaderLetPass`, `TestRelayAdmitsTransfersBesideEventsForStalledSubscribers` and `TestExemptEventsDoNotBlockARelaysOwnTransfers`.
- **Cost** (estimated). While a partition has 49,152 messages without an ack, each node reads its large senders ten times per second. A node that has just restarted refuses as before for 4 s, and so do all
  from the subscribers' first ack until the outbox is below its limit. A node of an earlier release ignores the new field.
- **Rejected, by reasoning.** Exempting all subscribers' events at admission lets small transfers store 640,000 for each relay, whatever the memory limit. Undoing the leader's exemption stalls payments that are
  already certified, which no client can withdraw, and reaches the same refusal after about two minutes.

## A full payroll past one stopped subscriber

- **Found by** the model that made the fix above, by reading.
- **Symptom.** One payroll of 10,000 legs filled a stopped subscriber's channel. Every later transfer through the relay got `BACKPRESSURE` until it expired, although the relay held under a sixth of its limit.
- **Cause.** Admission applied the limit of one channel to events, which no payer chooses to send. That limit protects memory, and the limit of the relay's whole outbox already does so.
- **Fix.** Admission and `payroll --dry-run` no longer have that rule. A subscriber's events count toward the outbox, or toward the memory for stalled events.
  Nodes also find the relays to sample by their events. They had used a count that starts only with nine messages in one batch, so a slow stream of payments got no exemption.
- **Tests.** `TestFullPayrollPastAStoppedSubscriberDoesNotBlockOtherPayers`, with processes, and `TestStalledEventsOfASlowStreamOfPaymentsAreExempt` fail without the fix.
- **Cost** (estimated). A relay with few subscribers can now hold as many events as one with many: 65,536, and its partition's share of `memory_limit`. That share is then missing for the partition's other relays.
- **Remains.** Once that share is full, [new transfers are refused and sent ones are slow](bug-stopped-subscribers-slow-sent-payroll.md).
