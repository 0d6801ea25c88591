# A leader could hide its censorship of a chain behind a false active set

- **Found by** a model reviewer, by reading.
- **Symptom.** A leader announced a chain as unavailable, and listed only a bare quorum, itself included, as active. The other members then counted the chain as blocked
  and did not suspect the leader. The chain waited until the term ended, 10 s by default, instead of about 6 s.
- **Cause.** Only the leader receives votes, so followers copy its active set.
- **Fix.** To excuse a leader, a follower takes a former voter for absent only once f+1 different leaders have omitted it in a row, or if it refuses connections.
  The watches on messages and on operations use that view. Admission and checkpoints keep the leader's, so that a blocked chain is still isolated at once.
- **Tests.** `TestOneLeadersActiveSetDoesNotConfirmThatAChainIsBlocked` and `TestOnlyAConfirmedBlockExcusesALeaderThatLeavesOutAnOperation`.
- **Cost** (estimated). If a member that pauses or is cut off takes the quorum from a chain that has waiting work, up to f correct leaders are deposed, each after about 6 s.
  A faulty member can repeat that by voting again for a moment. Chains that more than f members report as stopped cost nothing.
- **Rejected, by reasoning.** Counting members that claim to vote needs a new report, and lets one faulty member depose every correct leader. Ignoring only the leader's own report fails against two colluders.
