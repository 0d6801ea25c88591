# A merge continued from the old data of a moved partition

**Found by** an independent model tester of the operator's tools.

**Symptom.** Every validator moved a partition to a second node, and later all merged their nodes at once. That partition continued from
the time of the move, so debits vanished while their credits remained.

**Cause.** The first node kept its old log, and nothing recorded that the validator had signed elsewhere since.

**Fix.** A node that starts without hosting a stored partition writes `UNHOSTED-N` in its data directory. If it hosts that partition again,
the log is not intact and the [progress record](bug-stopped-member-rolls-network-back.md) is not current, until the node has logged a batch
at its fence height. The mark is not beside the key, because two nodes may share that directory.

**Tests.** `TestMembersRefuseLogsThatTheyHaveNotHosted`, `TestPartitionThatTheNodeHasNotHostedIsMarkedUntilItsNextBatch`.

**Cost.** A coordinated merge, or the same mistyped `partitions` list on every validator, needs a later disk or a resume statement.

**Not covered.** A node that stayed stopped while another hosted its partition cannot know that. Starting such nodes on all validators at
once equals restoring images of whole machines.
