# Two leaders that resigned together named one successor

- **Found by** the simulator, in [1 of 300 schedules](../leaders-that-slow-each-other.md) of `TestBacklogShrinksOnceAFaultEnds`.
- **Symptom.** One member got both partitions and handed one over again. The backlog did not shrink during those handovers.
- **Cause.** Each leader avoids the other partitions' current leaders, but cannot see a choice that is not yet certified.
- **Fix.** Within a slot, a leader computes whom the leader of each lower partition would choose, and takes that member last. Voters' rules are unchanged.
- **Test.** `TestLeadersThatResignTogetherNameDifferentSuccessors`. The simulator's tests and schedules are unchanged.
  In 300 shifted runs, none failed with the fix, but none without it either (measured): other changes have moved the schedules, so only the unit test shows the cause.
- **Cost.** None known. The two leaders can still collide if they rank the members differently, or only one member is available.
