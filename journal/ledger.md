# Saves, checkpoint pacing and the repair of one chain

## Saves are never merged

Merging two queued checkpoints of a chain into one save looks free. It can lose a page. The first run saves version 1, which
makes page P obsolete, and crashes. Replay merges versions 1 and 2, where version 2 has P again. The difference from version 0
does not mention P, so the old deletion stands. Saving every checkpoint makes replay repeat the same differences. Repair does too.

## A failed save may have been applied

It has then marked as obsolete the checkpoint from which a restart repairs the chain. If that happens on every validator, no peer
can supply the chain either. The ledger first held all garbage collection below the chain's first unsaved batch. The store now spares
only the unsaved chains. `RetentionFloor` still holds the log at that batch, so the log grows until the node restarts.

The first version recorded "the batch after the last saved checkpoint" as that height whenever another save was queued. That
seemed conservative, but the log below the savepoint's `ReplayFrom` was already pruned, so the repair asked for batches that
were gone. The property test found it after 581 random schedules. The ledger now records the next batch with a real effect.

## Pacing

| Rule | Largest batch after 300 chains change at once (one batch per second) |
|---|---|
| Checkpoint at the deadline | 300 (by construction) |
| Rate = queue length / interval | 163 (measured) |
| Lowest constant rate that meets every deadline | at most 30 (asserted by a test) |

The second rule is right for a steady load. After a burst its rate falls as the queue drains, and half the queue reaches the
deadline together. The third keeps a count per batch timestamp, so it costs one pass over a few hundred counts. No change is
checkpointed before half the interval, because rounding the rate up would checkpoint a lone chain in every batch.

## Repair

All chains under repair share one pass over the log, outside the loop. The last four batches are applied on the loop, so that
a repair can finish under load. An attempt first verifies every page of its starting checkpoint. Without that, a chain with
a corrupt page that replay does not read would run again, fail on the next read, and never be fetched from a peer.
