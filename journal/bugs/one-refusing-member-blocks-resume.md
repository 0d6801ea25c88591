# One refusing member halted a recovery, and `resume propose` refused to end the halt

- **Found by** an independent model tester of the signing fence's fixes. It was a regression of this round.
- **Symptom.** Three of four members lost their data directories, and one of them its progress record too. That member asked
  for a resume statement, the others waited for it, and `resume propose` said that no node waits for one.
- **Cause.** `Survey.isRunning` took a quorum of established fences as proof of progress. With at most `f` intact members,
  lock adoption needs every member.
- **Fix.** A partition is not running if a member demands a statement and at most `f` members are intact. The node that gets
  `resume submit` uses the same function. With `f+1` intact members the partition continues, so one refusal does not list it.
- **Test.** `TestOneRefusingMemberNeedsAResumeStatementUnlessOthersCanAdopt`.
- **Cost.** None at run time (estimated). This case still needs a statement, which f5c4ce1 did not: the member without a record
  cannot tell a current survivor from an old one.
