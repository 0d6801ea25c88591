# One faulty archive made every statement without an end fail

**Found by** an independent model tester of the clients.

**Cause.** The first node to answer chose the end. The honest ones refused an end that was an hour away.

**Fix.** A proposed end counts only once that node shows a certificate of that time. **Test.** `TestOneNodeCannotChooseAFutureEndOfAStatement`.

**Cost** (estimated). One round trip for such a statement, and up to 3 s for a faulty node.

**Rejected.** Ending at the first certified position: a lagging node's would omit payments that other clients have seen.
