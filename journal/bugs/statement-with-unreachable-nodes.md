# Statements failed, or hid their cause, while nodes were unreachable

**Found by** an independent model tester of the client's fixes. Both were regressions of [the fix for false statements](client-accepted-false-statement-and-records.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With only an archive running, a closed period's statement failed. | The archive was trusted only after f+1 members had answered `PRUNED`. | It is also trusted if every other node is down or not serving, and the node list is the caller's own. | `TestArchiveIsTrustedOnlyIfNoOtherNodeIsReachable` |
| With one archive down, an unknown chain was reported as "connection refused". | An archive's connection failure had the priority of a refusal. | It ranks below refusals, and a refusal by f+1 members ends the call. | `TestDeadArchiveDoesNotHideTheRefusalOfAStatement` |

**Cost.** A faulty archive is believed while the client reaches no other node, as the manual states. **Failed attempts.** None.

**Replaced.** A single archive is no longer trusted: its statement is [compared with the blocks](sole-archive-is-believed.md), with other tests.
