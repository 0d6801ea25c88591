# Fixed timeouts ended slow transfers and kept stalled ones

**Found by** an independent model tester.

**Symptom.** A segment that needed over 30 s ended all uploads of its partition. A stalled snapshot download blocked a start.

**Cause.** A timeout of 30 s or 2 hours covered each whole transfer.

**Fix.** A transfer fails after 30 s without progress. Socket buffers hide the progress of the end of an upload, so each
expiry doubles the timeout of its retry.

**Tests.** `TestSlowTransferCompletes`, `TestStalledTransferEndsAfterTheRequestTimeout`.

**Cost (estimated).** A timer reset for each buffer. A store that keeps sending single bytes has no time limit.
