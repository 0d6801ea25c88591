# A progress file that hung blocked the start

**Found by** the model that gave the writes of that file a timeout.

**Symptom and cause.** The calls that read `launched/` at start had no timeout, so the node neither started nor said why.

**Fix.** They share one timeout of 5 s. The node then starts and raises `progress_record`. Its logs do not count as intact, as with a damaged
record, because nothing shows that they are current.

**Test.** `TestHungProgressFileDoesNotBlockTheStart`. No process-level run was made.

**Not covered.** A node cannot start while its key file itself does not respond.

## Slow reads on every member needed a resume statement

**Found by** reading, and shown on separate processes with reads that blocked for 9 s: the network stayed down after they had returned.

**Fix.** The node repeats the read without a timeout, and gives the record to a replica that has no fence result yet. That judges its log again, as at a start.

**Tests.** `TestLateRecordsEndTheWaitForAResumeStatement`, `TestLateRecordsShowThatTheLogsAreOld`, `TestProgressFileIsReadAfterItsTimeout`.

**Cost** (estimated). None without a timeout. The partition still waits for as long as the reads do.
