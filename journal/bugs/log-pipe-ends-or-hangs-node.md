# A node died when its log reader exited, and hung when it blocked

**Found by** an independent model tester of the process and its signals.

**Symptom.** SIGPIPE ended the node at its next log line. With a full pipe it ignored SIGTERM.

**Cause.** Nothing handled SIGPIPE, and each line was written by the goroutine that logged it.

**Fix.** `node`, `web` and `deploy run` handle SIGPIPE and write through a queue. A line is awaited for 100 ms, and after one timeout no line is until the queue is empty.

**Rejected, not built.** A queue that is never awaited loses the last lines of a process that is killed or panics.

**Test.** `TestNodeRunsAndStopsWithAClosedOrFullStandardError`, `TestBlockedLogReaderDelaysOneLineAndLearnsOfTheDroppedOnes`.

**Cost.** One goroutine switch for each line (estimated).
