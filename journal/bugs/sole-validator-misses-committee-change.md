# A node of a sole validator never learned a missed committee change

**Found by** an independent model tester of consensus.

**Symptom.** One validator ran on two nodes, which were cut off from each other during a committee change. Their partitions stayed
in different epochs, and payments between them were never credited.

**Cause.** The node of the admin chain told the other one once. The periodic poll for missed changes asked only other validators.

**Fix.** Every other partition also polls its own validator's admin partition.

**Test.** `TestNodeLearnsMissedCommitteeChangeFromItsOwnValidator` failed without the fix.

**Cost** (by reading). One request of a few bytes per partition every 500 ms, within the validator.
