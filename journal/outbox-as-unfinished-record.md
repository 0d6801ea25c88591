# The outbox is the unfinished record

## Problem

A checkpoint must certify every sent message that has no ack, so that a restored validator delivers it (F1), and it may
never be refused because of a backlog (P4).

## Options

1. **A list of unfinished blocks**, each with the indexes of its open messages, and the blocks stored beside the snapshot.
   This was the starting design and was not built. It needs a second kind of stored object with its own transfer,
   verification and garbage collection, and a Merkle root over each block's messages. One open message of a 10,000-leg
   payroll keeps the whole block. Rebuilding the outbox is a step that a restore can get wrong.
2. **The outbox as an authenticated map**, keyed by recipient and sequence. Each entry carries the message and the height,
   hash, batch and timestamp of its block. The checkpoint block holds the map's root.

## Choice

The second. The outbox is outside the state hash and hashing is lazy, so a message that is acknowledged before the next
checkpoint is never hashed as an entry. Its pages are stored, transferred and proven like all others. A restore opens the map
at the certified root: a missing page is an error and cannot be a shorter outbox. A checkpoint under a standing backlog writes
only the changed pages. A proof of one channel's next messages is a key range.

## Costs

- An entry repeats about 45 bytes of block data (estimated), so a payroll's entries are larger than its block.
- Counting unfinished *blocks* reads the whole outbox. Only the checkpoint command asks for that.
- A checkpoint proof shows that a quorum certified the entry, not the old block itself. Every voter compares the unfinished
  root with its own outbox, so the trust is the same.
