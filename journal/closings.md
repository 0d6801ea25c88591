# Closings and recovery

## Problem

`audit --at` replayed from genesis, so each close took longer than the last. Its model also kept two counters for every channel that had ever been used.

## What a closing holds

| Option | Verdict |
|---|---|
| Start from a certified snapshot | It needs the node's code to decode chains, which the audit must not share. |
| The audit's whole model | Channel counters grow with history: up to 2.5 billion channels for 250,000 users and 10,000 merchants. |
| Balances, hashes, unacknowledged channels, messages in flight and unexpired operation IDs (chosen) | 46 MB at 30,000 payments/s (measured), at any age. |

The messages in flight are complete, so they replace the recipients' counters: a duplicate matches no message, and a reordering finds its predecessor
still in flight. The one check that is lost is that a sender's numbering continues after an idle channel. The encoding is sorted, so a test compares
the bytes of a closing from genesis with those of a chain of closings.

`--since` with `--at` ends at that time. Replaying to the present each time, as a full audit does, would make a backlog of closes quadratic.

## Every chain's statement

Writing rows from the audit's replay would read each batch once, but needs a closing and one sorted pass over a day. Asking the archive for each chain
reuses the statement code, and resumes by file. The first run took 26 ms of the archive's CPU time per chain (measured), 72% of it in decoding the batches
after the last index file. Reading the open window from memory gave 2.3 ms (measured), with equal files.

## Recovery from the store alone

Partitions upload independently, so their last segments end at different times. Resuming from those ends can keep a credit and lose its debit.
A batch uses messages and acks only from batches that are not later than itself, so any single timestamp is a consistent cut. The later batches are
certified, and the resumed network certifies others at their heights. So they must leave the store, with the snapshots and index parts that depend on
them. That is a separate, explicit command, because an archive that cut history by itself after an ordinary wipe would destroy good data.
With that command left out, the recovery test fails: 13 messages stay in their outboxes for ever (measured).

That test also found that a refactoring had dropped the store from the path that serves batches to peers. Restored validators then halted below
the archives' logs. It failed only when the pivot's tail was older than the last segment, so a separate test now covers that path.

## Measuring 1x and 10x

The first benchmark timed one network early and late, and the close took 733 and 1,562 ms. Two networks timed alternately gave the opposite, 1,309 and 839 ms.
The proposer's batch rate follows the machine's idle CPU time, so equal loads can have different numbers of batches. With a fixed batch interval the figures
are 493 and 524 ms (all measured; the batch counts were not recorded).
