# `resume propose` advised wiping a partition's only copies

- **Found by** an independent model tester of the recovery fixes. It was a regression of the consistent cut, and was never released.
- **Symptom.** Without an archive, following "wipe every member of partition 0" destroyed that partition.
- **Cause.** The advice was unconditional, and the check that some node can rebuild the state ran only after the wipe.
- **Fix.** It is given only if an archive can rebuild the state at the cut and no committee change is given up. Otherwise the message says to wipe nothing.
- **Test.** `TestWipeIsAdvisedOnlyIfAnArchiveCanResumeThePartition`.
- **Cost.** None. Without an archive, the other partition still cannot resume.
