# Partly fixed: a leader that trickles messages was not deposed

- **Found by** a model reviewer of the delivery streams, by reading.
- **Symptom.** A faulty leader that took one of the oldest messages per batch delayed all others until its term ended, 10 s by default, instead of about 6 s.
- **Cause.** While acks arrived, a source watched only messages that were passed over. Any ack on the watched channel also ended the wait.
- **Fix.** A source also reports its newest overdue message. The destination's node suspects the leader if that one waits for 3 s more while the batches together hold fewer than
  128 messages and acks, which is what one correct batch takes from the least favorable backlog. An earlier release ignores the report.
- **Tests.** `TestLeaderThatTricklesMessagesIsSuspected` and `TestLeaderThatDrainsALongBacklogInSlowBatchesIsNotSuspected`.
- **Gain** (measured). All voters suspect the first test's leader within 6.5 s. In the simulator, with one batch per second and no backdating, the longest backlog fell only from 9.1 s to 8.7 s.
- **Cost** (estimated). Two more local messages per second for each destination with an overdue message. A correct leader that gets under 43 messages per second from a backlog is replaced.
- **Failed attempts** (measured). Watching every overdue message, without the count, made the voters suspect the correct leaders of a slow and of a halted destination.
  With the count, they still suspected the halted one, until a gap of 1.5 s between batches ended the wait.
- **Remains.** A leader that fills its batches with other messages can still trickle one partition's: `TestKnownBugLeaderThatPadsItsBatchesCanTrickleOnePartitionsMessages`.
  An overloaded correct leader gives a source as little as one message per turn, so voters see no difference. That ends with the term. See also [backdating](backdating-suspends-delivery-watches.md).
- **Rejected, by reasoning.** Requiring a leader to consume every message that its evidence proves would depose correct ones: a proof covers whole bundles, of which a stream selects only the messages that are due.
  Requiring a rate for each source would too, because an overloaded leader of many partitions reaches a source only once in several batches.
