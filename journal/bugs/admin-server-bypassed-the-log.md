# The admin server's errors bypassed the node's log

An independent model tester of the API fixes found this by reading. It was not reproduced on a running node.

**Cause.** The admin listener's `http.Server` had no `ErrorLog`, so a handler's panic went to Go's default logger.

**Fix.** It shares the API's adapter, which writes a panic as one error record, and everything else at the debug level.

**Test.** `TestErrorLogRecordsOnlyPanicsByDefault` covers the adapter, but not its use by the admin listener. **Cost:** none.
