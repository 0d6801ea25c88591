# A clock step became certified time once f+1 members had restarted

- **Found by** an independent model tester of consensus.
- **Symptom.** Every wall clock stepped an hour ahead, and two of six members restarted. The other four followed, and payments then failed for an hour.
- **Cause.** A restarted node takes the wall clock unchecked, and then confirmed the step to the others.
- **Fix.** A node remembers the processes whose clocks have agreed with its own. Once a quorum has, a forward step needs f+1 of those
  processes, or a quorum of other members, which can certify that time anyway.
- **Test.** `TestForwardClockStepNeedsMoreThanRestartedMembers`.
- **Cost.** One ping to each new process of a member, and four a second to one that disagrees (counted, not timed). With f+1 members
  restarted on wrong clocks, the partition halted until those were corrected, which was [fixed later](rolling-restart-after-clock-step-halts.md). If every clock was slow, a quorum must restart instead of f+1.
- **Rejected by reasoning.** A quorum for every forward step would leave two of four members stuck after a wrong start, or after a pause of their machines.

## A quorum that starts with clocks ahead: not fixed

- **Tried:** operation IDs from certified time instead of the client's clock. In the replica harness, with certified time an hour ahead,
  such transfers were certified while ordinary ones expired. But certified time stood still for all 60 s of the run, and no checkpoint or savepoint
  followed. The nodes would also have to adopt the wrong time for good, and every client that makes its own IDs would still fail.
- **Rejected by reasoning:** a bound on the advance at a start, because clocks that are an hour ahead give the same inputs as an outage
  of an hour, which must end unattended. The kernel's boot clock tells the two apart only without a reboot, and trusting it removes the restart
  as the way to accept a correct step.

The outage is now [reported](future-time-hides-outage.md).
