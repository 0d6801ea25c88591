# `doctor` exited 0 with every node down

**Found by** an independent model tester of the operator's tools.

**Symptom.** It printed only warnings, and no `health` check.

**Cause.** It judged health only if a node answered, and knew of the launch only from answers.

**Fix.** The network must run after the launch window, after a committee change, and if the node has a launch record. No other attempt was made.

**Test.** `TestDoctorAndPruneUseTheCurrentCommittee` and `TestDoctorRequiresTheGenesisMembersOnlyWithinTheLaunchWindow` each required exit status 0 with every node down, which is this bug.
They now require the failure, and the same text about the committee as before.

**Cost.** None. `doctor --network` still cannot tell an outage within the launch window from a network that has not started.
