# A progress file that hung blocked the start

**Found by** the model that gave the writes of that file a timeout.

**Symptom and cause.** The calls that read `launched/` at start had no timeout, so the node neither started nor said why.

**Fix.** They share one timeout of 5 s. The node then starts and raises `progress_record`. Its logs do not count as intact, as with a damaged
record, because nothing shows that they are current.

**Test.** `TestHungProgressFileDoesNotBlockTheStart`. No process-level run was made.

**Cost.** If this happens on every member in one restart, the partition waits until the files respond and the nodes restart (by reading).

**Not covered.** A node cannot start while its key file itself does not respond.
