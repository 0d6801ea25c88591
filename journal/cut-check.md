# The cut check on nodes

## Problem

[The rule](recovery-rule.md) compares the partitions' tips, but nodes had none to give it. Its model also showed that a proof of a lost batch changes the supply if it is
delivered after the check. And `FindCut` knew only channels, so a version 4 network that had to wait could never resume.

## Decision

[The manual](../docs/internals/recovery.md#the-cut-check) has the rules. All figures are from the simulator or from tests, and all rejections are reasoned.

| Question | Choice | Rejected |
|---|---|---|
| Who sends tips? | A validator's own nodes, which trust each other, so a tip needs no certificate and no proof. | Certified tips from any member: with 32 partitions, an estimated 200 KB in each answer. |
| What if a sibling is dead? | f + 1 members say that they have compared that pair. Two partitions with f dead nodes each still have f + 1 validators with both. | Members that have compared every pair: three dead machines among four validators leave only one. |
| Is a locked batch part of the tip? | No. Its holder has no tip, and may vote for that batch alone. Its streams are known only after an execution, and after a power loss another partition can have consumed from it. | Ignoring locks, which demands governance after a plain power loss. |
| How is a late proof refused? | Voters reject the cold partition's older headers, apart from its tip. | Dropping only the leader's buffer, which a faulty leader ignores. A certified expiry of proofs, which adds its duration to every cold start. Empty batches until a certified handshake ends, which fork the history that a returning disk could still repair. |
| What does a source with a gap prove? | Only lengths. Delivery compares the accumulators later. | Waiting: a chain that is refused everywhere would halt every cold start. |

## What each part gains

| Without | Result |
|---|---|
| The cut check | A partition on silent images continues, and forks its history. |
| The rejection of old headers | The stalled partition consumes lost messages after the check. The mismatch then suspends both, as it must. |
| The confirmation of the final tip | The cold partition continues while the other holds a lock on a batch with its lost messages. |

## Wrong guesses

- Withholding a tip until the lock is applied seemed enough. But the cold member already has a tip from its poll before its fence was established. So the report now confirms a named tip.
- Prefixes seemed to be all that one partition uses of another. The simulator's audit found an ack whose length was retained, but whose header was lost. Its height would have held back
  every later ack until the source reached that height again. The tip now has it.
- A short tip of a settled partition seemed to prove a loss. Siblings report at different instants, so between two running partitions it proves nothing. Only a final tip does.

## Costs

- A cold partition needs a tip, and so a restored state, from its own validator or f + 1 validators in every other partition. After a mass wipe, the first partition now waits for the last one's restore.
  That is the rule itself: the model changes the supply once a partition votes without a tip. Tips from survivors' headers would avoid the wait, but f faulty members could withhold the proofs. Not built.
- A cold partition waits while a running one lacks a quorum and has an undecided batch that uses a lost one.

## Lost batches that passed the check

The first version confirmed a final tip unless the member held a lock, and rejected headers older than the clock skew bound. All figures are measured in the simulator, on 40 seeds each.

| Window | Change | Without it | With it |
|---|---|---|---|
| A member had prepared a batch with a lost input, and no lock yet. | It withholds the confirmation for every undecided batch that exceeds the tip. | The source continued, on the first seed. | 39 waits, and all resumed unattended. |
| A lost header was from the last 5 s before the restart. | Headers from before the sibling's start are rejected too. | The second seed failed. | All resumed unattended. |
| Any lock delayed the source. | Only one that exceeds the tip does, by its lengths and ack heights. | | The one seed with a harmless lock continued at once. |

Two windows remained, [until later](#the-last-two-windows): a clock that was ahead by more than the downtime, and a lock that appears after f + 1 confirmations, as from a leader that was cut off or a member that restarts late.
Comparing lengths also misses a source that has forked and returned to its first disk while one batch was undecided. The mismatch then suspends the network.
With clocks 0.9 s ahead and no downtime, 31 of 40 seeds needed a resume statement, and all 40 conserved the supply. A run can keep an ack of a replaced batch whose messages were consumed again.

| Rejected by reasoning | Why |
|---|---|
| Rejecting headers until the sibling's start plus the skew bound | It closes the first window, and delays delivery by up to 5 s after every cold start. |
| Refusing to vote for a late lock that exceeds the tip | The locked members vote for nothing else, so that needs governance too. A locked batch has no evidence, so a correct one from after the restart looks the same. |
| Counting a leader's own proposals of earlier rounds | While proposals are lost, every member leads in turn, and none would confirm. |

Acks of replaced batches and forgotten statements were [closed later](generations.md).

## The last two windows

All figures are measured in the simulator, on 20 seeds, with the source's clocks 0.9 s ahead under a skew bound of 1 s.

**A lost header that is dated after the restart.** Nothing in a header tells the two histories apart, but the voter's own sibling knows which one it has applied.

| Option | Result |
|---|---|
| Reject headers until the start plus the bound | Rejected. It delays every cold start's deliveries by 5 s, and by 10 s if the bound is counted twice, as it must be: a batch can be ahead of its voters, and they of the restarted node. |
| Date the first new batch ahead | Rejected. It is at the edge of what its voters accept. |
| A nonce of the cold start in each header | Rejected. It changes a certified format, and voters do not agree on whether a start was cold. |
| **A retention notice from the sibling** | Chosen. It is a hash of the header and the sibling's start, and travels like the notice that a header is certified, for which a voter waits anyway. |

Only a replica that has sent a final tip above the launch batch sends notices, so a first launch, a restart and a rejoin send none. A voter whose sibling then stops
abstains from that partition's inputs for the rest of the 10 s. Such a header from a substitute is ignored, and one in a proposal proves no mismatch.

**A late lock.** A quorum has prepared a locked batch, so one of any f + 1 confirmations is from a member that has. That member had two ways to overlook it.
A cold partition's tip needed no confirmation, and a restart emptied the set of undecided batches, although their bodies are in the log.
Both partitions can now wait for each other, so the comparison had to become exact: any committee change had counted as a use of a lost batch, which would have deadlocked a power loss during a switch.

| Without | Result |
|---|---|
| The check of the notice | A leader that keeps its lost proof gets it certified, on the first seed. |
| Discarding the leader's buffer at a new cold start | The second seed fails. |
| Sending the notices | With a bound of 30 s, payments after a power loss take 61.5 s, instead of under 5 s. |
| The logged bodies, or the confirmation by a cold partition | The source continues beside a prepared use of its lost batch, on the first seed. |

What is left is a known issue, because no proof of impossibility covers it. It needs a silent rollback, and also clocks beyond the bound, or a hidden lock with a voter that
is faulty, has lost its log, or has left the round that it led while votes were broadcast. Demanding 2f + 1 confirmations would close the latter, but two partitions with f dead nodes each have only f + 1.
The wait for the other partitions' restores is a known issue too.

## A review of the check

A model that had not written the check read it, and found no defect that loses data or halts.

After 30 of 40 validators were wiped, voters logged 19 rejections of proposals with an old header. Can that last? A leader and its voters learn of the source's
cold start from different siblings, so a correct leader can lose a round. But it replaces its header with its next poll, a voter accepts its sibling's tip at any age,
and the evidence of a locked batch is not checked again.

All figures are **measured** in the simulator, with three partitions on separate nodes. Half of the seeds had a mass wipe, and half a crash of 80% of the nodes.
Meanwhile clocks stepped eight times by up to twice the skew bound, and one node's by an hour.

| Run | Result |
|---|---|
| 400 seeds of version 3 | All recovered, with a clean audit. |
| 400 seeds of version 4 | All recovered. 169 had such a rejection, at no more than 7 heights. The last one came at most 1.9 s after the clocks were correct. |
| A first attempt, which set a running replica's clock back by an hour | 12 of 454 seeds left one node querying, because its deadlines were an hour away. The injection was wrong: a real node restarts its services for such a step. |

The changed tests:

- The deleted case "no admin partition" had made a missing `Change` a wait. Now the check skips the committees without it, and no test above the pure rule named that field.
  `TestVersion4TipOfTheAdminPartitionHasTheLatestCommitteeChange` fails if a replica omits it.
- The model's late proofs are stricter: they now arrive until the source runs. But that weaker rule may fail with any error, not only with a changed supply.
- The two archive tests that accept `missing_tip` keep their final assertions, and version 3 still requires a ready partition. On version 4 that partition may certify nothing before the second fault, so they cover less there.
