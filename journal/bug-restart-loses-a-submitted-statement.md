# A restart directly after `resume submit` lost the authorization

- **Found by** an independent model tester of the operator's tools, in four random operator sequences.
- **Symptom.** The recipient restarted within about 2 s of a successful submission. Every node had the statement, but the partition demanded one again.
- **Cause.** The saved record only made the verifier discard batches. The authorization to continue stayed in memory until the member had established its fence.
- **Fix.** A member that starts with a valid saved statement submits it to itself, once a second while one of its partitions demands one. The checks are those of an operator's submission.
- **Test.** `TestSavedResumeStatementOutlastsARestart`. It writes the record into the stopped recipient's directory, which is the state after the crash.
- **Cost** (estimated). Such a member surveys the network once per attempt, but only after its own replicas have found the statement applicable.
- **Rejected without building.** Restoring the authorization from the record would skip the survey. A member with an old disk could then authorize the others after a
  [second loss](bug-old-statement-covers-a-second-loss.md).
