# A congested relay got direct payments between other chains refused

- **Found by** an independent model tester of the recent fixes. It was a regression from the [limit on a relay's outbox](relay-outbox-unbounded.md).
- **Symptom.** While 60 small payrolls waited for a congested relay, 40 of 40 direct payments to its partition got `OVERLOADED` on an idle network.
- **Cause.** The payers' partition measured the credits that wait for retries as a long, late queue for the whole destination.
- **Fix.** The source recognizes a paced channel by its certified acks, which stop after the relay's share, and omits its messages from the queue's length and delay.
- **Rejected, by reasoning.** Omitting all relayed credits disables overload control for relayed traffic. Only the node that provides the stream knows which messages were sent again, but every node admits.
- **Test.** `TestCreditsForACongestedRelayAreNotTheQueueOfItsPartition`.
- **Cost** (estimated). One more map lookup per ack. A busy channel to a relay can be mistaken for a paced one, and is then bounded only by its own backpressure.
