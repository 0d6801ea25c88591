# Open: the Go client believes an archive that is the only reachable node

- **Found by** an independent model tester of the known issues. It is the remainder of [the fix for false statements](bug-client-accepted-false-statement-and-records.md).
- **Symptom.** While no other node with the period answers, a faulty archive's false statement is returned without an error.
- **Cause.** A statement has no proof, so the client can only compare sources.
- **Test, expected to fail.** `TestKnownBugOnlyReachableArchiveCanFalsifyAStatement`.
- **Failed attempt.** Refusing such a statement broke the failover between archives, and [statements while only an archive runs](bug-statement-with-unreachable-nodes.md).
- **Not built.** A fix must derive the statement from linked blocks, which needs a lookup of a chain's block by time that the API lacks.
