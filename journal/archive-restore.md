# A wiped archive restores like a validator

## Question

An empty archive executed every batch since its store's snapshot, up to a day of them. How can it be current at once, and still hold only verified history?

## Decision

It opens genesis or the snapshot as before, so it needs no peer. If the network is more than 4,096 batches and three checkpoint intervals ahead, it
searches for a pivot, and fetches no batch for up to two fetch timeouts. The restore leaves a gap in its log. An archive already reported such a gap as
missing, refilled it downward by parent hashes with all votes checked, and indexed what it could read. So no new state or message was needed.

## Measured

At 51fc64b8, with 2 GB, 10,000 payments/s, no history store and 95 s or more of history, one unaudited run: the archive was ready in 10.5, 6.7 and 6.8 s,
and a validator in 4.3, 4.0 and 4.1 s. The archive first builds the genesis state, whose records the restore then reuses.

## Costs

- The archive does not execute the skipped batches. A quorum has certified them, and `cairn archive verify` and `cairn audit` can replay them.
- It still imports genesis or the snapshot first. Skipping that needs a second path through the start,
  including the checks of its stores against a rollback.
- An archive whose disk is only old still executes every batch.

## Rejected

- **Always restoring.** A new network's archives would skip its first batches, and a short gap is quicker to execute than to refill.
