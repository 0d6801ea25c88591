# Restarts on f5c4ce1 after a clock step halted a mixed network

**Found by** an independent model tester of the fixes to clock steps. It was a regression of the rule that restarted members cannot confirm a forward step.

**Symptom.** Two of four members ran f5c4ce1, every clock stepped 15 s forward, and those two restarted. Nothing was certified until a third member restarted.

**Cause.** That release starts with the wall clock and adopts no other, and upgraded members follow a forward step only for f+1 witnesses or a quorum.

**Fix.** A ping shows whether a peer runs an earlier release. A node follows a step of its own wall clock that f+1 such members have taken, if it is at most half
the operation lifetime. If that step is wrong, clients' operations stay valid. After a larger step that is correct, nodes refuse clients' IDs as too new
with or without the restarts, until a quorum has restarted.

**Rejected by reasoning.** Following those members for any step would let them certify an hour's error again, which cannot be undone.

**Tests.** `TestRestartsOnTheEarlierReleaseAfterAClockStepHaltNoPayments` fails without the fix. `TestSmallClockStepOfMembersOfAnEarlierReleaseIsFollowed` covers the bounds.

**Cost.** Four more pings a second to each member while a step is ignored (counted, not timed). During an upgrade, certified time can get ahead by that half lifetime.

**Open.** After a larger step, those restarts still halt the network until a quorum has restarted, as a tester showed with 90 s. If the step is wrong, payments would have continued without them.
`TestKnownBugLargeClockStepOfAnEarlierReleaseLeavesNoTimeWithAQuorum` shows the rule behind it.

**Why no rule can fix that.** Every quorum then has a member on f5c4ce1, which votes only for timestamps near its stepped clock. So the upgraded members
can either certify that time or nothing. They cannot tell a correct step from a wrong one, and a wrong certified time cannot be undone, while the halt can.

**Removed.** A node of f5c4ce1 can no longer run beside this build, so the fix, its tests and the open case are gone.
