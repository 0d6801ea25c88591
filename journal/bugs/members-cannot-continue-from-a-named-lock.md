# A statement that names a locked batch did not resume the network

- **Found by** an independent model tester of the resume fixes.
- **Symptom.** One partition lost every machine, another three of four. The statement named the survivor's locked batch. Both stayed
  halted, and a second statement discarded that confirmed batch.
- **Cause.** Acceptance restarts every node's services, so the survivor no longer counts as having stayed up, and the wiped members
  need an authorization. That required the statement to name the highest *certified* batch. The second survey ignored the locks of a waiting partition.
- **Fix.** A statement also authorizes if it names a successor of the highest batch for which the node has verified a lock. Without
  that lock it authorizes nobody. A later statement keeps a locked batch that an accepted one names.
- **Tests.** `TestMembersContinueFromTheLockedBatchThatAStatementNames` (one survivor, each mix of wiped, rolled-back and surviving
  others, each recipient, two restart orders), `TestStatementAuthorizesNoMemberOnceItsLockedBatchIsLost`, `TestSecondStatementKeepsTheLockedBatchThatTheFirstNames`.
- **Cost.** None (estimated). Members of an older build still refuse such a statement.
- **Open.** [A lock that no statement has named](resume-discards-lock-of-waiting-partition.md). With three of four members wiped, a first statement
  [no longer names the lock](resume-names-a-stale-lock.md).
