# One failed start made `deploy run` stop the host's other nodes

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node's directory was unavailable for 3 s. The supervisor stopped three healthy nodes and exited.

**Cause.** The error of a start cancelled the group of all nodes.

**Fix.** A failed start is logged and repeated with the delay that follows an exit. No other attempt was made.

**Test.** `TestFailedStartIsRetried`.

**Cost.** None.
