# Review of the recovery rule

A model that had not written [the rule](recovery-rule.md) read it, its use in the fence, the replica and `cairn resume`, and every test that it changed.
Each defect below has a test that failed before its fix. "Reasoned" means that no test was run.

## Defects

| Defect | How it shows | Fix |
|---|---|---|
| A store or a disk returns while a partition waits behind an established fence. | The members fetched the store's end and reported `settled`, although no witness had it. That end is uneven across partitions, so the supply could change with the evidence in hand. | A held fence queries again when a batch from before its start appears. That replaces the rule that such a batch does not pass it. |
| An upgraded member with a dead sibling asked no member of 0e0bb7a, and answered none. | After a restart it never voted. With another dead node in its partition, that halted for good, where 0e0bb7a resumed after 30 s. | The query has the format of 0e0bb7a, and both ends know that release's answer. |
| A lagging store replaced the saved end of a later store that was absent. | A second restart lowered the evidence of a loss. | The later end stays. |
| A page of the manifest is damaged between its import and its first read (simulator seed 6164 at 2b05a466). | The partition stopped until a restart. 0e0bb7a has the same code. | The error wraps `ErrCorruptSavepoint`, so the node restores again and fetches only that page. |
| The health rules searched messages for the text of ENOSPC. | | The status has `disk_full`. |

One halt remains during an upgrade (reasoned). A member of 0e0bb7a relays only passed fences. So if two cold partitions each need an upgraded member whose
sibling is dead, and at most f others are upgraded, both wait until one more validator is. The changelog has that step.

## Suspicions that did not hold

All reasoned, apart from 400 simulated disasters with new seeds, none of which failed.

| Suspicion | Why not |
|---|---|
| Held fences deadlock. | A hold ends on reports of established fences, which need no hold to end. A hold prevents no timeout. |
| An objection outlasts its dead sibling for good. | It ends once f + 1 members of that partition have passed. Two partitions block each other only with more than f dead nodes in one. |
| A transient `no_witness` suspends running partitions. | It suspends one validator until its next query, at most 0.5 s later, finds f + 1 passed fences. |
| `MayBeRolledBack` discards batches of an intact cold partition. | It only widens the search. An event counts as lost if its batch is pruned everywhere, which needs a message older than all logs and archives. |
| Removing savepoints by height removes others than by index did. | Heights are unique and ascending. |
| An uninitialized store blocks a recovery. | It counts as an unreachable store. Only an archive without state waits for it, as it must for a missing mount, and its warning names `archive init-store`. |

## Tests and promises

- The ported tests are as strict as before. The deleted test of members of f5c4ce1 also held the only check that a restart with a lagging and a dead member takes one grace period. That check is back.
- Each `TestLimit...` keeps its assertions, and has a pair of indistinguishable executions in [the limits](recovery-limits.md).
- The README or the guarantees state each loss that is left on version 3.
- The guarantees promise less in two rows, both about availability and both the rule's stated price: cold partitions wait for each other, and an archive's end needs f + 1 records.

## A second review, of these fixes

A third model read the fixes above and found no defect. The runs under clock steps are in [the cut check](cut-check.md#a-review-of-the-check).

| Suspicion | Result |
|---|---|
| A fence that queries again never ends. | Reasoned: f + 1 members have locked any batch that returns, unless the partition was rolled back. Those do not query again, and are its witnesses. With a dead member, the second query can cost another grace period. |
| `TestHeldFenceIsPassedNeitherByAdoptionNorByOldBatches` became weaker. | Measured: it fails without the return to querying. It now lets proposals through at the end, because the second fence is above the old batches. |

Two cases still count as a rollback that leaves no trace (reasoned). A store that returns after the hold has ended is accepted, also before the first new batch.
And a machine whose clock returns with its image takes the lost batches for new ones.
