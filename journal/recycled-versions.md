# Recycling the memory of old versions: built and removed

## Problem

After the [prefetch](execution-prefetch.md), a payment still allocated 11.5 KB. A profile gave about 8 of 23.6 us to the allocator, the collector, and stalled writes to new memory.
All figures are **measured**, by the method of that entry.

## Option

Changing chains in place needs an undo record, and readers and saves that look through it. Commit da270d1 tried to get the same gain with immutable versions.
A block took its memory from a pool, and its commit returned what it had replaced. Each allocation carried the height of its batch, and each
chain the last height at which a reader or a save took its version. Only younger memory was reused. Competing proposals needed no rollback.

## Result

| | Allocated per payment | Collections | us per payment, three runs |
|---|---|---|---|
| Recycling (9c7afbc) | 5.9 KB | 2 | 24.0, 27.3, 21.9 |
| A small arena in each draft, and the heap for results | 9.9 KB | 4 or 5 | 24.0, 26.9, 20.6 |

On a voter's recorded stream, execution, commit and collection cost 1.80 and 1.97 times the owner signatures with recycling, and 1.61 to 1.85 times in three runs without.

It gained nothing. The wrong guess was that recycled memory is still in the CPU cache. A batch touches more than the 1 MB of L2, and on this virtual machine
a load from an 8 MB array took 169 ns. So a write to a recycled buffer stalls like a write to a new one, and the allocator at least hands out neighbouring addresses. Free
lists of 16 KiB were 7% faster than lists of 48 KiB.

We removed it, because one missed mark of a reader would have given a client a wrong balance. It may pay on a node whose heap is close to `memory_limit`, where collections are frequent. That was not measured.
