# Stopped subscribers stalled a sent payroll, also after their removal

- **Found by** an independent model tester of the recent fixes. It was a regression from the [limit on a relay's outbox](relay-outbox-unbounded.md).
- **Symptom.** With 6 of 8 subscribers stopped, 1,500 of 10,000 sent legs advanced by 8 per second, and other payrolls got `BACKPRESSURE` after passing `--dry-run`. Removing the subscribers changed nothing.
- **Cause.** The leader and admission counted the relay's whole outbox, which keeps a removed subscriber's events until that chain runs again. The dry run did not read the relay.
- **Fix.** Events for chains that no longer subscribe count toward no limit: no payment adds to them. The dry run applies a relay's default limits.
- **Tests.** `TestEventsForRemovedSubscribersDoNotCongestARelay`, `TestRelayAdmitsTransfersBesideEventsForRemovedSubscribers` and `TestDryRunAppliesTheLimitsOfARelay`.
- **Cost** (estimated). From 10,000 outbox entries, delivery and the API each scan those outside the subscribers' channels up to once per second.
  Each time that an owner replaces its stopped subscribers, the outbox can grow by another limit.
- **Later.** Subscribers that are stopped but not removed: [a separate fix](stopped-subscribers-slow-sent-payroll.md).
