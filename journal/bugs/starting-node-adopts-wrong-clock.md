# Starting nodes adopted stale clocks, and refused running ones after a halt

**Found by** an independent model tester of the [fix that introduced the adoption](rolling-restart-after-clock-step-halts.md).

**Symptoms.** After an outage, two of four machines started with the time of their shutdown. The others adopted it, and the network stayed
in the past after every wall clock was correct. Conversely, two members that were down for 63 s after a correct step did not adopt the time
of the running ones, and the partition halted.

**Cause.** A clock counted as that of a running member if it was within a minute of certified time. A stale clock is, and a running one is not after a halt.

**Fix.** A node adopts only clocks with which a quorum has agreed, at any distance after certified time. A ping with a second reserved ID
prefix asks for that, so no frame changed.

**Tests.** `TestStartingNodesDoNotAdoptClocksThatNoQuorumHasAgreedWith`, `TestClockWithoutAQuorumIsNotOfferedForAdoption`. The halt of over a
minute was checked only by the tester's script.

**Cost** (counted). One more ping to each peer per check, while a starting node is ahead of f+1 members.

**Failed attempt.** A node first marked its answer if its clock was not agreed, so a member on f5c4ce1 always counted. An independent model tester showed that two
such members with stale clocks kept a mixed network 40 s in the past. The mark now means "agreed" (`TestClockOfAnEarlierReleaseIsNotOfferedForAdoption`).
Members on f5c4ce1 follow a step of f+1 others by themselves, so they need not be adopted.
