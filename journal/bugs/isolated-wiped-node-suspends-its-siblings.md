# An isolated wiped node suspended its siblings' votes without a time limit

- **Found by** an independent model tester, by reading; shown by a package test. It was a regression of
  [the fix for a partition that stays up](intact-partition-spends-a-lost-credit.md).
- **Symptom.** A wiped node that reached only its validator's other nodes kept reporting that it was in doubt. They did not vote, so f
  more faults halted a healthy partition. Nothing was lost.
- **Cause.** That node cannot tell its isolation from a mass wipe in which the other members have not started yet. Its doubt ends when more than f
  members answer that they have passed their fences, and only it could collect those answers.
- **Fix.** A member with a sibling in doubt asks the members of its own partition, and each relays whether its node of the other partition has passed
  its fence (`replica/running_partitions.go`). More than f such answers lift the suspension. That is the sibling's own condition, on another route.
  Reports and answers expire after 1.5 s, so a later mass wipe suspends the votes again.
- **Tests.** `TestSiblingInDoubtSuspendsVotesUnlessItsPartitionHasRunningMembers` and, on real processes, `TestIsolatedWipedNodeAndOneCrashHaltNoOtherPartition` fail without the fix.
- **Cost** (counted, not timed). While a sibling is in doubt, two queries a second to each member, each of which polls its own sibling twice a second.
  The suspension still lasts about 1.5 s. Members on f5c4ce1 do not answer.
- **Rejected by reasoning.** A time limit would let the healthy partition confirm payments that a later resume discards whenever the answers take longer.
