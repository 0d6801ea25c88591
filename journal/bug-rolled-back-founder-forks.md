# A rolled-back founder certified a second history

**Found by** an independent model tester of consensus.

**Symptom.** A committee grew from one member to four. The founder, on a backup from before the growth, passed its fence before any peer
had answered, served old balances and certified conflicting batches.

**Cause.** In the backup's committee the node's own answer was sufficient.

**Fix.** The [progress record](bug-stopped-member-rolls-network-back.md) shows the rollback of a data directory. For an image of the whole
machine, a sole member also needs the answer of every validator in its nodes file, as it does of every archive. A grace period was rejected,
because a longer delay would bring the bug back.

**Test.** `TestSoleMemberWaitsForEveryConfiguredValidator`.

**Cost.** A sole member does not start while a listed validator is down, until that entry is removed.
