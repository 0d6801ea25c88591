# A leadership that Byzantine members cannot keep

## Problem

In protocol version 1 a proposer names the next leader from the first five active members of a schedule, and it also writes the
active set, from which it may omit 13 of 40. It therefore reaches 18 entries ahead, and three members spaced 13 apart can always
name each other. A suspicion does not help: they can resign before it forms, and round 1 follows their active set too.
`TestThreeOfFortyKeepTheLeadershipOnlyInVersion1` gives them 200 of 200 terms (**measured**).

## Options

| Option | Verdict |
|---|---|
| Plain rotation, no skipping | Every dead member costs a round timeout in each partition once per rotation, and so does every planned wipe. |
| Skip at most `w` entries, and use plain rotation above round 0 | No header change, but `n/w` colluders still resign to each other, and `w` adjacent dead members cost a timeout. |
| Force a member's term after it was skipped `k` times | The literal form of "bounded skipping". It forces terms on members that are down, since voters cannot tell those from omitted ones. |
| Voters check skips against their own view | Views differ, so correct proposals would be rejected. |
| Signed declarations of unreadiness in the header | A crashed member signs nothing. |
| No member leads twice in a cycle of `f + 1` terms | Live, but 13 colluders get 13 terms of 14. |
| No member leads twice in a cycle of `2f + 1` terms | Chosen. One member set in the header: at most 12 bytes with 40 members. |

`2f + 1` is the longest cycle that the live members can always fill. The bound is on the correct members together, not on each:
a correct member that correct leaders see as absent, withdrawn, busy or slow can be skipped for as long as that lasts. Progress needs only
that correct members lead, and a planned wipe needs exactly this freedom. The same three colluders now get 3 terms in a row (**measured**); the
bound is 6, at the end of one cycle and the start of the next.

Since the rule does not care why a member is named, readiness and load are unsigned reports that only a leader reads.

## What else had to change

- Byzantine members can fail a batch with split checks by withholding their votes, which ends a correct leader's term. A leader
  now splits only from its fourth batch on, so its term certifies something first.
- The old choice, the best of five by inclusion in certificates, would run ahead of the schedule, because last slot's choice is no longer
  eligible. Partitions would then meet on one validator. A leader now skips only members that miss over half of the certificates.
- Slots staggered by partition would make the declared load current at each handover. With as many partitions as members, two would share
  a leader for most of each slot (**calculated**), so all partitions still hand over together, and the schedule separates them. The load
  separates them after a resignation or failover, and from a neighbour's processes.

## What failed

- A withdrawal first expired with its report, after 3 s. With terms of one or two batches, each leader inherits a dead member as active
  and never sees otherwise, so the stopped member was named. It now holds until the member votes or restarts.
- The new order of rounds moved two failover tests past their limits (1,087 ms against 1,000, and 425 against 400, **measured** in simulated time).
  Both were luck before. A member that saw `f + 1` timeouts was paced by 5 ms per round number even when the leader was known to be absent; that reason now comes
  first. The wait for silent members fell from a quarter of the round timeout to a sixth.

## In the simulator

Colluders censor, call correct members inactive and name each other in every batch. Every chain must pay and be credited within 12 s
throughout 45 s. The slowest took 4.2 s in 70 runs of five attacks on 7 and 10 members (**measured** in simulated time).

| Check removed from `checkLeadership` | Result |
|---|---|
| The named leader is not a past leader | "collusion" and "collusion and withheld votes" settle nothing |
| The past leaders follow from the parent's | "collusion with false cycles" settles nothing |

Without the bound on a voter index in `VerifyCertificate`, "malformed messages" panics.

The Spin model has no leaders: any batch can be proposed in any round. It covers this rule unchanged.

## One validator that leads two partitions

`TestBacklogShrinksOnceAFaultEnds` failed in 5 of 60 runs: 3 faults in 20 schedules that differ only by extra random draws. After a failover or a resignation,
both partitions often had one leader. They then had the same eligible members, and moved on together. That host settled about 520 payments/s, of 620 offered.
The declared load acts only at a handover, and the simulator declares none. All figures are **measured** in virtual time.

| Change | Failed runs of the test | Capacity, payments/s | Failed of 120 runs at a fixed 607/s | Mean sum of their sampled backlogs |
|---|---|---|---|---|
| None | 5 of 60 | 759 | 10 | 10,023 |
| **A: within a slot, a node hands over the higher of two partitions** | 3 of 300 | 742 | 0 | 10,111 |
| B: `Policy.typicalDuration` averages `totalDuration` | 12 of 120 | 792 | 9 | 9,792 |
| A and B | 11 of 120 | 775 | 1 | 8,846 |

A failed run ends early, which lowers its sum. A landed, and was not timed on real machines. It stalled the voter benchmark's recorder, whose one real node
must lead every partition, so that sets `replica.proposals.keeps_terms` ([later extended](voter-gate.md) to every handover).

B was the first guess. A leader's own duration includes sending the proposal, and its average of other leaders does not, so healthy leaders
resign where the transfer dominates. B did not land: with it, a slow leader resigns later and clock skew enters the average, and neither cost was measured.
It also fails the test more often, because the load is 79% of a capacity that B raises.

**What remained,** and is continued in [leaders that slow each other](leaders-that-slow-each-other.md). In one of A's three failures, leaders resigned every two or three batches, which is what B addresses. The other two spent seconds at 640/s with separate leaders,
and then lost a second after a handover. We infer from the traces that each leader's vote, which the margin of 4 needs, queued behind
its own proposal, and that the new leader's link was cold. The test's capacity samples range from 691 to 863/s, so 79% of one can exceed 640/s.
