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
- A cold partition waits while a running one holds a lock and lacks a quorum.

## Open

- A proposal that a member has prepared but not locked when it confirms the tip can still be certified. So can a lost batch from within the clock skew bound before the restart.
  The mismatch then suspends the network within seconds, and the cut discards that batch. A unit test covers that cut, and 10 of 10 simulated runs without the rejection resumed on it with a clean audit.
- `FindCut` matches an ack by height, so it misses one whose batch was replaced after such a case. The nodes then keep waiting, and `archive recover --before` is the remedy.
- A recovery is still a gossiped statement, not an epoch record with a generation. So the code for that gossip stays, and wiped members can forget an expired statement.
