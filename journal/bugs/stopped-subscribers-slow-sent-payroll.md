# Stopped subscribers slowed a sent payroll to 8 legs per second

- **Found by** an independent model tester of the recent fixes. It was the remainder of [a regression](stopped-subscribers-stall-sent-payroll.md) from the limit on a relay's outbox.
- **Symptom.** With 6 of 8 subscribers stopped, a payroll of 10,000 legs to running chains was not credited within 45 s.
- **Cause.** The leader paced the relay by its whole outbox. Pacing gives events time to drain, but those for a stopped chain do not drain.
- **Fix.** The leader samples each subscriber's channel while the relay is congested. One whose oldest message is unchanged after 4 s of certified time no longer counts,
  whether the chain is stopped or its partition has no quorum. The count rises only once per 4 s, which keeps the bursts as small as before. Execution is unchanged.
- **Test.** `TestStoppedSubscribersDoNotSlowASentPayrollWithinTheMemoryLimit`. The tester's script passes.
- **Cost.** A sent payroll pauses for 4 s per 49,152 events, and once more under a new leader. The events take memory: with 40 stopped subscribers and references of 140 bytes,
  a payroll took 30 s, and its 400,000 events raised the resident size from 80 MiB to between 640 and 880 MiB under a limit of 4 GiB (measured). Under 256 MiB it stayed below 190 MiB, and an unrelated payer was not refused.
- **Remains.** The exemption ends at a tenth of `memory_limit`, at an estimated 512 bytes of live heap per event. Beyond it the payroll advances by 16 legs per retry, as the test's second case shows.
  New transfers through the relay still get `BACKPRESSURE` once a subscriber is 10,000 events behind. Every forwarded credit must store its events, so some limit has to apply.
- **Rejected, by reasoning.** Dropping a subscriber that is far behind loses events that it was promised. Storing an event once for all subscribers changes the outbox, its proofs and snapshots.
  Indexing only the oldest events of a channel would move the limit from memory to every validator's disk and snapshots, and acks, retries and the watch on leaders all rely on a complete index.

`TestKnownBugStoppedSubscribersSlowASentPayrollBeyondTheMemoryLimit` shows what remains.
