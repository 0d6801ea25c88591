# `committee submit` admitted a member whose clock was behind

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The joiner's clock was 20 s behind and one member was down. `submit` succeeded, the joiner refused every proposal, and the network halted.
- **Cause.** `CheckSuccessor` bounded only from above the age of a joiner's latest batch, by the joiner's own clock. A slow clock makes that age negative.
  For members, the time since their last recorded vote shows the fault, but a joiner has cast none.
- **Fix.** `submit` refuses a joiner whose clock is behind the voters' median by more than `MaxClockSkew`, and says so. The batch age bounds the
  measured lag, so that slow answers of the voters cause no refusal. It also refuses a joiner with the `certified_time` warning, unless more than f members have it too.
- **Failed attempt.** The comparison of clocks alone left the tester's case open. A status reports the system clock, and the node votes with its own,
  which an injected offset or a step that it has not followed sets apart.
- **Test.** `TestSuccessorNeedsAQuorumOfVotersForEveryChain`, the cases about clocks.
- **Cost.** None.
- **Rejected without building it.** A lower bound on the batch age alone misses up to a second of lag in an idle partition, and refuses a good
  joiner while the certified time is ahead of every clock.
