# A repeated wipe job kept its reservation on a validator with several nodes

**Found by** the model that fixed [the late `end`](late-end-releases-next-reservation.md), as a case that it left.

**Symptom.** A job died with its node stopped. The next job wiped and started that node, but its `end` counted as the first job's, and the other nodes stayed drained.

**Cause.** The nodes' states are the same if the first job was only slow and the second one is about to stop another node. No rule on those states can be right in both cases.

**Fix.** A reservation's ID ends with a hash of the host name and the parent process of `begin`. An `end` with the same hash releases it, unless an expired reservation has that hash too.
Existing scripts need no change.

**Test.** `TestEndTellsARepeatedJobFromALateOneOnAValidatorWithTwoNodes`.

**Cost.** None. If `begin` and `end` have different parents, as over separate SSH calls, or one parent runs both jobs, a second `end` is still needed.

`TestKnownBugRepeatedJobOfTheSameParentNeedsASecondEnd` shows what remains.

**Why that stays** (by reasoning). One parent runs `begin`, outlasts the reservation, runs `begin` again, and then `end`. If it is a shell that repeats a dead job, the `end` is the second job's.
If it is a scheduler with concurrent jobs, the `end` can be the first job's, while the second is about to stop another node. The commands, their parent and the nodes' states are the same in both cases.
A release would bring back the late `end`, which can end the quorum; keeping the reservation only drains the validator until a second `end` or the expiry.
A process group or a session tells the cases apart no better, and refusing the second `begin` needs the same extra `end`. Only an ID that every script passes would be exact.
