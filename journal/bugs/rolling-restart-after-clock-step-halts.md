# After a correct forward clock step, the advised restarts halted the network

**Found by** an independent model tester of the [fix that caused it](restarted-minority-confirms-clock-step.md).

**Symptom.** Every wall clock stepped 15 s forward. After the second of four restarts nothing was certified.

**Cause.** Restarted members had the new time and running ones the old, and neither group was a quorum.

**Fix.** A starting node that is ahead of f+1 members adopts their time, and remembers the clock with which it started. A ping with a
reserved ID prefix asks for that clock, so no frame changed. Every node accepts the step once a quorum has started with it.

**Tests.** `TestRollingRestartAcceptsAClockStepWithoutAHalt`, `TestFaultyMembersCannotChooseTheClockOfAStartingNode`.

**Cost** (counted). Such a node restarts its services once, because its deadlines are from the other clock. While a forward step is ignored, a node pings each peer twice as often.
A fast clock on one restarted member now gives a warning instead of a lost voter.

**Rejected by reasoning.** An admin call that accepts a step would still let the documented restarts halt the network.

**Also changed**, from the tester's lead: a restart of the services no longer forgets which peers have agreed with the clock. That has no test of its own.

**Not covered.** Members on f5c4ce1 neither adopt the old time nor ask for the start clock. A node adopts another time only once for each process.
