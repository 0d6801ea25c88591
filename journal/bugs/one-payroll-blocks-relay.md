# One payroll past stopped subscribers blocked a relay for all payers

- **Found by** an independent model tester of the recent fixes. It was a regression from [letting payrolls pass stopped subscribers](stopped-subscribers-slow-sent-payroll.md).
- **Symptom.** With 16 subscribers in a halted partition, 6,000 legs took a relay's outbox to 96,000. Other payers' transfers through it, and its own, got `BACKPRESSURE` until the outage ended.
- **Cause.** The leader left the stalled events out of the relay's load, but admission and the mempool counted them. So the payroll used up the range from 49,152 to 65,536 that is reserved for small transfers.
- **Fix.** Every node samples the congested relays, and leaves out the same events, within the same share of `memory_limit`. `ChannelState.stalled_subscriber_events` carries the count to an admitting node of another
  partition and to `payroll --dry-run`. The relay's own transfers also ignore the events for removed subscribers, which had the same mistake.
- **Tests.** `TestEveryNodeExemptsTheStalledEventsThatTheLeaderLetPass`, `TestRelayAdmitsTransfersBesideEventsForStalledSubscribers` and `TestExemptEventsDoNotBlockARelaysOwnTransfers`.
- **Cost** (estimated). While a partition has 49,152 messages without an ack, each node reads its large senders ten times per second. A node that has just restarted refuses as before for 4 s, and so do all
  from the subscribers' first ack until the outbox is below its limit. A node of an earlier release ignores the new field.
- **Remains.** A subscriber that is 10,000 events behind still gets every transfer through its relay refused, and one full payroll takes it there. That limit is older than the regression, but with more than
  four subscribers the slow payroll used to reach it only after minutes. `TestKnownBugFullPayrollPastAStoppedSubscriberBlocksTheRelayForAllPayers` shows it. It is the limit of every channel, and the attempt to drop it failed, as described below.
- **Rejected, by reasoning.** Exempting all subscribers' events at admission lets small transfers store 640,000 for each relay, whatever the memory limit. Undoing the leader's exemption stalls payments that are
  already certified, which no client can withdraw, and reaches the same refusal after about two minutes.

## Failed attempt: no limit for one subscriber's events

- **Tried** in 536f6c25. Admission and `payroll --dry-run` dropped the limit of 10,000 events for one subscriber, and relied on the limit of the relay's outbox and on the memory for stalled events.
- **Regression, found by** an independent model tester of the recent fixes. With one stopped subscriber and a `memory_limit` of 256 MiB, the eighth payroll of 10,000 legs was sent, and over 4,000 of its legs
  then advanced at 8 per second (measured by the tester). Before, the second was refused, and could be paid directly.
- **Cause.** Admission compares the relay's present load with the limit, not the events that the transfer adds. The dropped rule had kept one subscriber's events far below the memory for stalled events.
- **Reverted,** because a payer can reroute a refused payment, but cannot withdraw a sent one. `TestRelayRefusesAPayrollWhoseEventsForAStoppedSubscriberWouldCongestIt` fails with the attempt.
- **Rejected, by reasoning.** Adding the transfer's events to the load needs the unused exemption of the relay's partition, which no lookup returns and which all its relays share.
  Dropping the rule only for small transfers lets a stream of them reach the same stall.

## A slow stream of payments got no exemption

- **Found by** the model that made that attempt. This part of its commit stays.
- **Cause.** Nodes chose the relays to sample by a count that starts only with nine messages in one batch.
- **Fix.** They count each relay's events. It costs one map update per event and per ack (estimated).
- **Test.** `TestStalledEventsOfASlowStreamOfPaymentsAreExempt`.
