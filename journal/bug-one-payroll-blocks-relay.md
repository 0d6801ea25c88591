# One payroll past stopped subscribers blocked a relay for all payers

- **Found by** an independent model tester of the recent fixes. It was a regression from [letting payrolls pass stopped subscribers](bug-stopped-subscribers-slow-sent-payroll.md).
- **Symptom.** With 16 subscribers in a halted partition, 6,000 legs took a relay's outbox to 96,000. Other payers' transfers through it, and its own, got `BACKPRESSURE` until the outage ended.
- **Cause.** The leader left the stalled events out of the relay's load, but admission and the mempool counted them. So the payroll used up the range from 49,152 to 65,536 that is reserved for small transfers.
- **Fix.** Every node samples the congested relays, and leaves out the same events, within the same share of `memory_limit`. `ChannelState.stalled_subscriber_events` carries the count to an admitting node of another
  partition and to `payroll --dry-run`. The relay's own transfers also ignore the events for removed subscribers, which had the same mistake.
- **Tests.** `TestEveryNodeExemptsTheStalledEventsThatTheLeaderLetPass`, `TestRelayAdmitsTransfersBesideEventsForStalledSubscribers` and `TestExemptEventsDoNotBlockARelaysOwnTransfers`.
- **Cost** (estimated). While a partition has 49,152 messages without an ack, each node reads its large senders ten times per second. A node that has just restarted refuses as before for 4 s, and so do all
  from the subscribers' first ack until the outbox is below its limit. A node of an earlier release ignores the new field.
- **Remains.** A subscriber that is 10,000 events behind still gets every transfer through its relay refused, and one full payroll takes it there. That limit is older than the regression, but with more than
  four subscribers the slow payroll used to reach it only after minutes. `TestKnownBugFullPayrollPastAStoppedSubscriberBlocksTheRelayForAllPayers` shows it. No fix was built: it is the limit of every channel.
- **Rejected, by reasoning.** Exempting all subscribers' events at admission lets small transfers store 640,000 for each relay, whatever the memory limit. Undoing the leader's exemption stalls payments that are
  already certified, which no client can withdraw, and reaches the same refusal after about two minutes.
