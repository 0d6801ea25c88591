# A store repair on a slow disk ended the process

**Found by.** An independent model tester of storage.

**Symptom.** With a write of 8 s in progress, a repair exited with "shutdown did not finish within 5s".

**Cause.** The timeout for SIGTERM also applied to the restart of the services.

**Fix.** A repair waits without a limit. The timeout starts when a shutdown is requested.

**Test.** `TestRepairWaitsForASlowDiskUntilAShutdownIsRequested`.

**Cost.** On a disk that never responds, the process stays up without serving, and a supervisor does not restart it.
