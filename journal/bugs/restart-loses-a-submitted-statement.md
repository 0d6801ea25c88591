# A restart directly after `resume submit` lost the authorization

- **Found by** an independent model tester of the operator's tools, in four random operator sequences.
- **Symptom.** The recipient restarted within about 2 s of a successful submission. Every node had the statement, but the partition demanded one again.
- **Cause.** The saved record only made the verifier discard batches. The authorization to continue stayed in memory until the member had used it for its own fence. A recipient with an old intact log
  never does, but the wiped members depend on its answers. A node that already knew the statement from its validator's other node also confirmed the submission before it had saved the record.
- **Fix.** Every submission saves the record. A member that starts with a valid saved statement submits it to itself, once a second while one of its partitions has no batch after the named one. The checks are those of an operator's
  submission. It first waits for sufficient fence answers, which carry the progress records of a later loss.
- **Tests.** `TestSubmissionSavesAStatementThatTheNodeAlreadyKnows`, and `TestSavedResumeStatementOutlastsARestart`, which writes the record into the stopped recipient's directory, which is the state after the crash.
- **Cost** (estimated). Such a member surveys the network once per attempt, but only after its own replicas have found the statement applicable.
- **Failed first attempt.** It resubmitted only while the member itself demanded a statement. Random kills after real submissions still stalled the network when the recipient had an intact log.
- **Rejected without building.** Restoring the authorization from the record would skip the survey. A member with an old disk could then authorize the others after a
  [second loss](old-statement-covers-a-second-loss.md).
