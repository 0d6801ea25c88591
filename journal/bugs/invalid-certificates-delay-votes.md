# One peer's invalid certificates queued ahead of all votes

- **Found by** an independent model tester of faulty peers.
- **Symptom.** An archive sent each member 15,000 invalid certificates a second, and nothing was certified.
- **Cause.** Each cost signature checks on the partition's loop, whose one queue held up to 45,000 of them.
- **Fix.** Only 8 of a peer's consensus messages are in that queue at a time, and the rest wait their turn in order. The same holds for epoch
  responses, whose verification also stops at the first invalid change.
- **Tests.** `TestConsensusMessagesOfOnePeerDoNotDelayThoseOfOthers`, `TestEpochResponsesOfOnePeerDoNotDelayOtherTasks`.
- **Cost** (estimated). Two more lock operations and a closure per message. A flood still keeps the loop busy, and delays each step by 8 verifications.
- **Rejected by reasoning.** Ignoring a peer after an invalid signature misses the checks that report no error, and a correct peer can send a discarded certificate.
