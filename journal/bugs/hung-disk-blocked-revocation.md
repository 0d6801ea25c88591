# A hung data directory blocked revocations

An independent model tester of the API delayed `statfs`. A revoked token still worked 15 s later.

**Cause.** One goroutine probed the disk, reloaded the credentials, certificate and nodes file, and withdrew a drained leader.

**Fix.** The disk probes have their own goroutine, and so do the files that control access.

**Test.** `TestCredentialsAreReloadedWhileTheDiskProbeHangs`. **Cost.** Two goroutines.
