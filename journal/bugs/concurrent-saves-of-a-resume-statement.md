# `resume submit` failed while the node saved the same statement

- **Found by** an independent model tester of the operator's tools, once in a random operator sequence.
- **Symptom.** `rename .../recoveries/temporary: no such file`. By reading, that also counts as a failed write, after which the node does not restart its services to remove discarded batches.
- **Cause.** The admin handler and the maintenance task, which saves what peers have sent, wrote through one temporary file at the same time.
- **Fix.** `SaveResumeStatement` holds a mutex. The other users of a fixed temporary name were read, and have one writer at a time: a log writes under its mutex, an index from one
  goroutine, and the markers of the data directory are written before the replicas start. History stores use random names.
- **Test.** `TestResumeStatementsCanBeSavedConcurrently`.
- **Cost** (estimated). A submission can wait for one small write.
