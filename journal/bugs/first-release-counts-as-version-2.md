# `committee submit` took a node of the first release for one with protocol version 2

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom.** The check would accept a switch to version 2 that a quorum cannot execute.
- **Cause.** Neither release reports its highest version, and the check assumed 2 for both.
- **Fix.** A status without a version, a disk size and intact ranges counts as version 1. Those two fields came with version 2.
- **Test.** `TestBuildWithoutDiskSizeOrIntactRangesLacksVersion2`. It was not run against processes of that release.
- **Cost.** None known.
