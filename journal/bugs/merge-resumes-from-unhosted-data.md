# A merge continued from the old data of a moved partition

**Found by** an independent model tester of the operator's tools.

**Symptom.** Every validator moved a partition to a second node, and later all merged their nodes at once. That partition continued from
the time of the move, so debits vanished while their credits remained.

**Cause.** The first node kept its old log, and nothing recorded that the validator had signed elsewhere since.

**Fix.** A node that starts without hosting a stored partition writes `UNHOSTED-N` in its data directory. If it hosts that partition again,
the log is not intact and the [progress record](stopped-member-rolls-network-back.md) is not current, until the node has logged a batch
at its fence height. The mark is not beside the key, because two nodes may share that directory.

**Tests.** `TestMembersRefuseLogsThatTheyHaveNotHosted`, `TestPartitionThatTheNodeHasNotHostedIsMarkedUntilItsNextBatch`.

**Cost.** A coordinated merge, or the same mistyped `partitions` list on every validator, needs a later disk or a resume statement.

A node that stayed stopped while another hosted its partition [learns that from the other node](second-split-resumes-from-old-data.md).

## Data of f5c4ce1

An independent model tester of the fix moved the partition under f5c4ce1, which writes no mark, and merged in the upgrade's restart.

**Fix.** Before it opens a partition without a progress file, a node compares file times. Every start truncates `LOCK` and rewrites each hosted
log, so a log that is older than `LOCK` was not hosted. Its last batch must also be older than another log's; by 1.5 s if no batch
follows `LOCK`, as after an offline command or a copy. **Test.** `TestPartitionThatAnEarlierReleaseHasNotHostedIsMarked`.

**Failed attempt.** With the 1.5 s in every case, the tester's script still lost payments. A lag alone was rejected, because the upgrade of
a halted partition would need a resume statement.

**Regression**, found by an independent model tester: `cairn inspect` also truncates `LOCK`, so a halted partition then needed a resume statement.
The time now comes from Pebble's options file, which only a start or a writing command replaces. The test has both inspected cases.

**Not covered.** A copy of the directory that does not keep file times, and an f5c4ce1 that has already started with the merged list.
