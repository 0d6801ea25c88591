# A member that cast no votes counted as a voter

**Found by** an independent model tester of the operator's tools.

**Symptom.** One of four members followed the batches from an archive, but could not reach the validators. It was ready, `maintenance begin` granted another
member's outage, and the quorum ended.

**Cause.** "Voting" meant only that the node had passed its fence.

**Fix.** A member reports for how long the headers have not listed it as active. `maintenance end` waits until they do. The other checks stop counting it after 3 s,
and `/readyz` fails after 11 s.

**Rejected, not built.** One threshold of zero: a member is unlisted for up to one batch after each start, and a faulty leader could make f correct nodes unready for its term.

**Test.** `TestMemberWhoseVotesAreLostReportsItsInactivity`, `TestMemberWhoseVotesAreNotRecordedIsNoVoter`, `TestMemberWhoseVotesAreNotRecordedIsNotReady`.

**Cost.** `maintenance end` takes up to one idle batch longer. A faulty leader can delay a grant during its term. Nodes of earlier releases do not report this.
