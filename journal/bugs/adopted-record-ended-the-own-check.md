# A sibling's later progress record ended the check of the node's own

- **Found by** an independent model tester, by reading.
- **How it showed.** In a replica test, a wiped node whose record named a replaced batch served without a report, because its validator's other node had reported a later record first.
- **Cause.** `startRecordCheck` overwrote the unfinished check. An own record whose read had timed out was not checked either if it was older than the adopted one.
  A later record proves nothing about an earlier one: it can belong to the history that has replaced it.
- **Fix.** Both continue as inherited checks, which later records carry across restarts.
- **Test.** `TestAdoptionOfASiblingsRecordKeepsTheCheckOfTheOwnRecord`.
- **Cost** (by reading). One more request for a batch. After a restart of every member, the fence can wait up to 3 s for it.
