# An independent review of version 4's libraries

The formats, the executor, the streams, the inbox and the delivery service were each tested by their authors against a model.
This review read them as a Byzantine leader or provider would, before any node ran them. Each defect has a test that failed first.

## Defects

| Defect | How it showed (measured in the test) | Rule now |
|---|---|---|
| Nodes with the same gap could certify an incomplete unfinished record. | A joiner that had dropped 1 of 4,000 messages proposed a checkpoint with 3,999. A complete node rejected it, and another such joiner would have signed it. After a mass wipe the joiners are a quorum and share every bug, so the last copy of the message would go, and the survivors would halt on a certified batch. | While no refused chain accounts for a gap, a node proposes no checkpoint and excludes each checkpointed chain from its votes. |
| A full stream had no bound. | Forwards and refunds were exempt from the limit, and the payer's partition checked only the stream to the relay. So payments through a relay to a halted partition grew the relay's stream for ever: about 65 GB a day at 5,000 a second (estimated from 150 bytes each). | A leader parks any message whose output would enter a full stream. An operation is also invalid if the stream to its final recipient's partition is full. |
| One waiting message blocked every sender of its chain. | The builder stopped at the first message without room, and the rotation advances only on a take. A relay accepted no plain credit while one forward waited. | A waiting message holds back only its own sender. |
| Payrolls that waited for room displaced other operations. | They took the byte budget before the room was checked, so a single payment behind one stayed pending. | The room is checked first. |
| A source could starve its destination with late timestamps. | Each delivery replaced the previous header. If headers arrived ahead of what the leader may propose, none ever became usable, and the voters would blame that leader. | A header from the future does not replace one that still has an input. |
| Parking excused the leader. | The watch took a batch with many messages as full, also if it parked all of them. | Only consumed messages count. |

### Options for the incomplete record

| Option | Verdict |
|---|---|
| No checkpoint while any gap exists | A chain that is corrupt at every source leaves a gap on every joiner. All other chains would then get no checkpoint until the destination returned, against P4. |
| Reject the proposal | The voter may be the one that is wrong, and a rejection stops all chains. |
| Only while no refused chain accounts for the gap | Chosen. The other records were verified against the manifest, so only a bug can spoil them. A bug and a refused chain at once are still not covered. |

### Options for the room of a stalled stream

An input with several messages waits while a stream has two batches of backlog, so one subscriber in a halted partition would stop its relay.
Unlimited room after 0.5 s without an ack was the first idea. But a change of the destination's leader takes as long, and would release a
payroll through a relay with 64 subscribers at 133,000 messages per batch (estimated). A stalled stream therefore gets the room of one batch in every batch.

## Suspected, and sound

- **The timestamp rule for mismatches.** A consumed prefix comes from a header that is no later than the consuming one, and timestamps never fall within a partition.
  Across a recovery, a header of another generation or a discarded one has no authority. A node that has not heard of the recovery suspends, which is right.
- **`shortenGap` with a forked frontier.** It succeeds only if the result is the certified accumulator. Otherwise it marks good messages as wrong, and they are fetched again.
- **Reordered and retired deliveries.** An older header can replace a later one, which costs one more request. A retired one empties the buffer at the next poll.
- **Restored and replaying nodes.** `replay_from`, the congested chains and the search for repeated IDs depend only on certified data. The checkpoint schedule differs, but is no rule.
- **Decoded input.** Every message that a trusted block can derive is within the limits of the message decoder, and no valid operation sends to the admin chain.
- **Versions 1 to 3.** Their decoders now accept version 4's operation kinds, results and epoch extension, and validation rejects each of those. The golden digests are unchanged.

## Limits that remain

All three, and the incomplete record, were [fixed later](leader-watch.md).

- A leader that stays inside the watch's excuses slows delivery until its term ends. So does one that starves a relay with subscribers while any stream has a backlog.
- After a long outage the backlog leaves no room until it has drained, and a relay with a subscriber in that partition waits for as long.
- Once a stream is full, payers in other partitions can still fill a relay's inbox with payments for it. At 10,000 the relay is congested for everybody.

## The simulator

The simulator then ran the engine, with an audit that has its own model of streams, inboxes and records. All figures are measured.

| Run | Result |
|---|---|
| 4,400 random seeds | One failed: [a damaged inbox page stopped the partition](bugs/damaged-inbox-page-stopped-the-partition.md). |
| 3,000 further seeds after that fix, with corrupted savepoint files added | All passed: 366,068 batches, 566,617 parked messages, 2,861 forged proposals, 1,186 wipes and 658 mass wipes. A seed takes 0.3 s of CPU. |
| 180 seeds each with dense stream faults, with a forging leader, and with validators of several nodes | All passed. |
| Ten deliberate bugs | Eight failed a test at once. A range without evidence and an arrival that passes a parked message survived the six seeds that CI runs, because a forging leader is deposed after one attempt, and an honest one rarely leaves a queue. Each forgery now has its own test, and all ten fail. |

The checker had one false alarm of its own. It believes no certificate that a Byzantine leader sends, so it took the inboxes as empty too early.

### Open: a backlog that shrinks slowly behind forwarded proposals

`TestBacklogShrinksOnceAFaultEnds` requires a smaller backlog in every 5 s at 79% of the measured capacity. Of 24 new seeds, 1 fails at 0e0bb7a, 1 on
version 3 today, and 4 on version 4. In those the backlog stays level or grows by up to 3% in one window. One seed of ten also kept 79.98% of the capacity
under overload, where 80% is required. Each failing seed of version 4 sends its proposals through forwarding voters, and passes with `SendTimePerKilobyte` 0.
So the streams are probably not the cause, but why forwarding loses capacity under a backlog is not known.

## A second review, of these fixes

A third model read the rules for full streams, unexplained gaps, late headers and mismatches, and the restore after a damaged inbox page, and found no defect.
The executor, the audit and the specification agree on a final recipient behind a full stream. It also read the two tests that version 4 had weakened.

| Test | Find | Now |
|---|---|---|
| The channel reads of `test/promises` | They had no upper bound, so a `received` that was too high would have passed. | No read exceeds the other partition's end of the drained stream, and each read after the drain equals it. |
| A payer's token in `test/access` | Version 4 needs no warning about relays, because the payer's own partition knows their congestion. That shows a token for one chain whether another is congested, and the length of its partition's streams. It shows no other chain's payments or balance. | The test requires that the warning is absent, and the manual states both facts. |
