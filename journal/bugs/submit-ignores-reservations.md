# `committee submit` ignored granted outages

**Found by** an independent model tester of the operator's tools.

**Symptom.** Outages were granted to a member and to the joiner. The change was accepted, and two of its four members then stopped.

**Cause.** The check had its own definition of a ready member, from the partitions' phases alone.

**Fix.** It shares the count of voters per chain with `--can-wipe`, and leaves out reserved validators. A new member must run every chain and have no reservation.
An outage that is granted to the joiner in the moment between that check and the change's batch is still not seen. No other attempt was made.

**Test.** `TestSuccessorNeedsAQuorumOfVotersForEveryChain`.

**Cost.** None.
