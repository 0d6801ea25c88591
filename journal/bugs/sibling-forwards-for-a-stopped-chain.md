# A validator's other node forwards reads of a chain that its host has stopped (open)

- **Found by** an independent model tester, by reading.
- **How it shows.** A node that does not host the partition gets `STOPPED` from its validator's host, and then asks other validators. The answer comes from their durable state.
  P3 speaks of the node, but the requirement behind it says that the chain refuses all requests on that validator.
- **Cause.** Only the host knows that it has stopped the chain. To the other node, the refusal is one more retryable failure.
- **Not fixed.** These options were judged by reading, and none was built:
  - Treating the host's `STOPPED` as final is incomplete. A host that has failed recently is asked last, and a slow one is overtaken by the hedged call.
  - Forwarding only after the host's answer would make the node useless for the partition whenever the host is down or paused.
  - A complete fix reports stopped chains and partitions to the validator's other nodes, and withdraws the report at the host's restart. That is a protocol change, and still has a delay.
- **Test.** `TestKnownBugNodeForwardsAReadOfAChainThatItsValidatorsHostHasStopped`, which is expected to fail.
