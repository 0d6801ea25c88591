# A mass wipe made the members forget a resume statement

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A recovery undid a committee change. After the statement had expired, three of four validators were wiped at once, and the fourth later. One data directory
  from before the recovery then taught the whole committee the discarded change. Both archives rejected the switch, and payments continued unarchived.
- **Cause.** A node accepted an expired statement only from more than f members. After a mass wipe at most f have it, and archives did not count.
- **Fix.** If every member and archive has answered and at most f members are intact, a node accepts a statement from more than half of the intact members and archives.
  f faulty members cannot produce that state by themselves, and one sender suffices only if it is the only intact member or archive. The highest known batch must be
  later than the statement and must not depend on a change that it discards, so a statement that was never used cannot remove the restored state or its committee.
- **Tests.** `TestWipedMembersAcceptAnExpiredStatementOnlyFromMostDataHolders`, `TestOnlySurvivorCannotDiscardTheLastBatchWithAnUnusedStatement` (it passes without the fix, and bounds the new rule).
- **Cost** (estimated). A node summarizes its fence answers twice per input while it queries. No format or message changes.
- **Rejected without building.** Counting archives towards f+1 fails with 10 survivors of 40, and weakens the rule for running nodes. Any single survivor or archive could
  discard real history with a statement that governance signed but nobody used. The first batch after the cut would prove its use, but validators prune it.
- **Open before version 4,** which has [generations](../generations.md). The members still forget a statement if at least half of those nodes lack or withhold it, as when every member and one of two archives without a history store are wiped together.
  `TestKnownBugWipedMembersForgetAStatementThatHalfOfTheDataHoldersLack` shows it with one survivor and one archive: the wiped members then accept the undone committee change.
