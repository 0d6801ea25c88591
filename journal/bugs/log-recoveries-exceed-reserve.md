# Concurrent log recoveries exceeded the reserve

**Found by.** An independent model tester of storage.

**Symptom.** With 16 partitions, every restart on a full disk failed with ENOSPC.

**Cause.** Each recovery copies a segment. Their number depended only on memory, and a failed copy stayed on the disk.

**Fix.** A recovery runs alone unless the free space holds all concurrent ones. A failed copy is removed, and a start removes
those of earlier processes.

**Test.** `TestLogsAreRecoveredWithinTheFreeSpace` and `TestFailedReplacementLeavesNoTemporaryFile`.

**Cost.** A start with less than 64 MiB free per log is partly serial (not measured).
