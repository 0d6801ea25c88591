# The inbox

Figures are measured on one core of a 32-core AMD EPYC virtual machine under other load, unless they are marked.

## Problem

A stream is FIFO, so a recipient that cannot consume a message would block its whole partition. The prototype parked such messages in one byte
string per recipient, under a hash chain. A block could then only take all of them, everything stayed in memory, and a payroll of 10,000 legs
through a relay was ahead of every other payer.

## The certified map

The inbox is a `merkle.Map` keyed by recipient, sender and sequence, which already pages to disk. A queue is a key range, and its head is the first key.
On the normal path nothing is parked: asking about 300 arrivals and committing takes 1.2 to 1.6 µs per batch, and allocates nothing.

## What the key does not answer

Congestion needs each recipient's count. The leader and the watch need its oldest message. A credit lookup asks by stream position, without knowing the recipient.

| Option | Result |
|---|---|
| Secondary indexes in the certified map (not built) | Everything pages, but a message costs three entries, and the indexes become protocol. |
| Counts per recipient and batch, for the oldest time (not built) | Up to one record per message in memory, because a stopped chain often gets one message per batch |
| **A summary per recipient, whose oldest message is searched again on demand once it is taken** | Chosen. The search visits only the heads of queues, and seeks over long ones. |
| **A sparse bitmap of positions** | Chosen |

The bitmap is the one part that grows with the messages. With 1 million parked and all pages released:

| Retained bytes per message | Neighbors parked too | One in 100 parked |
|---|---|---|
| Partition and word index as a 16-byte key (one run) | 0.9 | 56 |
| Packed into 8 bytes | 0.6 | 38 |

Congestion stops a recipient near 10,000 messages, so a stopped chain costs about 0.4 MB. Opening those inboxes takes 0.10 to 0.15 s and 0.44 to 0.52 s.

A relay with 10,000 parked messages, of which each batch takes 100 and adds 100, costs its leader 2.2 to 2.6 µs per message with one sender, and 8.1 to 8.5 µs with
10,000. The second case rewrites a page for nearly every message, and searches all heads for the oldest in each batch. That is 0.8 ms per batch, on a path that only a backlog takes,
so it is not optimized.

## Rotation

If each block started at the lowest sender, a relay with room for a few messages per block would never reach the others. The position of the rotation is
therefore the sender after the latest committed take. Every node derives it from the batches, so it survives a change of leader. It is not certified, and restarts at the lowest
sender when the inbox is opened: voters accept any prefix of any queue, and only the watch cares about the order.
