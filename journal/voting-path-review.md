# Review of the voting path

A second reading of [signature lists](signature-lists.md), the [batch size](batch-size.md), [slow leaders](slow-leaders.md), the [leader's cost](leader-cost.md)
and the replica's move to the [engine interfaces](engine-interfaces.md). It found no violation of safety. Each fix below has a test that failed without it.

## What holds

These are from reading the code, beside the existing tests.

| Rule | Why |
|---|---|
| f+1 voters check each owner signature against the right key | An early result counts only if key, digest and signature equal those that the voter's execution names. After a change of owner in the same batch the listed key differs, and the late job checks it. The vote's share comes from the real header. |
| A cancelled check is never a success | Results start as `ErrInterrupted`. One validation takes a job, so a later round cannot inherit a cancelled one. |
| Persist, then send | `signVote` appends to `Output.Messages`, as `sendDurably` does. A list is no vote, and its signature has its own hash domain. |
| Nodes of 0e0bb7a | Leader and forwarders both filter by wire version, and a voter without a list checks its whole share. |
| The guarantees on leaders | The new rankings only order the choices that `checkLeadership` allows. A node takes tip notices only from its own key. |
| The engine interfaces | The header's fields, the order of repair and exclusion, and the order of evidence and execution are as before. So is the backpressure check. |

## Finds

| Find | Effect | Fix |
|---|---|---|
| Any member could send a list, and the first one won. An empty one earned no penalty. | One faulty member could turn lists off for every voter, for ever. Each could also cause 4,096 checks per voter every 10 s, and a faulty leader could get correct forwarders penalized. | The leader signs each list, and bears the penalty. A voter refuses the other half's list. That costs a leaf one hash and one verification per batch, about 0.1 ms (**estimated**, not timed). |
| A leader that delays its certificates makes the whole batch look fixed. | The next leader's limit became five times a batch whose prepare phase had taken 200 or 400 ms, so under a backlog it would fail rounds. | The prepare phase grows by at most 1.5 times the allowed variable part. A factor of 1 lowered the throughput of noisy slow hosts below the bound of `TestNoFixedDurationCollapsesTheThroughput`. |
| The bound on a bare quorum's batch had been raised from 1 s to 1.25 s. | 1.21 s in the model | The former test is back. Without spare voters the target stays below two round timeouts. At a fixed part of 700 ms that costs throughput: 26% of unlimited batches instead of 42% (calculated). |
| The comparison with the predecessor's last batch was gone, with its test. | After a sudden rise in load, a leader as fast as its predecessor resigned. [That had been a fault before](leaders-that-slow-each-other.md). | The rule and the former test are back, beside the sum of the excess. |
| The tree rule took a forwarder's mean share instead of the largest. | Four members seemed to save half a copy. See below. | The share is rounded up. `ForcesTree` keeps the tree in the tests of small committees. |
| One resubmitted operation made all older ones look lost. | About twice the forwarded bytes under a backlog | Only a batch whose operations are all later shows a loss. |
| A relay's deferred direct payment was never forwarded again. | A leader that had lost it did not drain the relay's payments via itself, so it could wait for the whole term. | It is forwarded again, and still counts as no censorship. |

The other replaced tests are as strict as before: those of the verdict, of full batches, of spare cores and of exempt events, the agreement of the tools, and the defect that skips signatures.
The test of a useless list now sends it as the leader, and another test shows that any other member's list has no effect.

## The backlog test

`TestBacklogShrinks...` failed for seed 6, with two kinds of fault. All figures are **measured** in virtual time, for 20 seeds. A failure ends its series, so those rows have fewer schedules.

| Change | Seed 6 | Mean capacity, payments/s |
|---|---|---|
| None | Fails at 587 of 743 | 808 |
| The predecessor's rule | Fails with the same figures. My first guess was wrong. | 808 |
| Fewer repeated forwards | The forwarded bytes halve, and the backlog shrinks as slowly | Not run |
| The leaders of other partitions forward last | The backlog drains, but only because the measured capacity falls to 644. Rejected. | Not run |
| **No tree that saves no copy**, with the first two | Passes at a capacity of 909. None of 120 schedules fails. | 900 |

The seeds had two capacities: about 910 without the tree, and 620 to 740 with it. Seed 6 measured 743 with the tree, but settled about 640 after the fault, when clients
resubmit, so its load of 587 left almost nothing to drain with. The one seed that forces the tree passes, at 671 and 735. Why the capacity with the tree varies so much was not traced.

## Not changed

- A faulty leader can hide behind the relay's order: while it keeps including payments via the relay to one recipient, members do not depose it for omitting a direct one, or the later ones via the relay.
  That ends with its term, and the guarantees now say so.
- A client's reference node can lie. A height that is too high moves the client once, to a node that the liar does not choose, and the next check takes another reference.
  A low height or a late answer hides the lag, which leaves the client with the rule of 500 ms. No lie reaches a result.
- A faulty leader's list is penalized only by voters that finish their validation. It can occupy the others' cores during its term, as its proposals can.
- A correct leader is penalized for 10 s if its round fails and the next round's batch differs.

## A second review, of these fixes

A third model read the fixes above, and found no defect. No other digest that a validator signs starts with the lists' domain, and the test of a useless list keeps its checks of the votes and the penalty.

Four members use the tree only if a test or `VotesThroughTree` forces it, so the backlog tests were repeated with seven, whose leader chooses it at 10 ms per kilobyte.
Their crash took f + 1 members. All figures are **measured** in virtual time, on version 3.

| Seven members | Result | Capacity, payments/s |
|---|---|---|
| With the tree | 30 schedules of 10 seeds drain, seed 6 included. 10 of 10 keep their capacity under overload. | 439 to 457 |
| Without it | 8 of 8 schedules drain, without the crash. | 556 to 560 |

So the new rule hides no failure there. But the tree costs a fifth of this model's capacity, whose hosts spend 2 ms per kilobyte and not the 10 that the leader assumes. The cause was not traced.
