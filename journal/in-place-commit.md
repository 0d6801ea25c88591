# Changing chains in place, at commit

## Problem

After the [prefetch](execution-prefetch.md), the ledger took 18 to 20 us and allocated 8.7 KB per payment. Copies of small chains were 3.1 KB of that, and copies of
tree pages 1.6. The aim was half the CPU time and under 2 KB, because a prototype that changed pages in place took 0.4 times as long as our code (taken from that entry).

**Both aims were missed.** The ledger's CPU time fell by a tenth, and its allocation by half.

## Method

Figures are **measured** unless marked, on a shared AMD EPYC with load averages of 25 to 170.

One partition of 41,667 chains carried 15 minutes of 5,000 payments/s, with Zipf merchants and relays. Six ledgers then followed its next batches on one thread, and checked
every hash against 240f8b6. The time covers decoding, execution, commit, export and the collector, for 1.2 million payments. Builds that ran side by side differed by 20% in unchanged
code, so they took turns on one core. Differences under 3% are unresolved. The harness is not in the repository.

## Options

| Option | Verdict |
|---|---|
| Execution changes chains in place, with an undo record | Not built. Readers run during an execution, so each chain needs a lock and each read must apply the undo record. A node can commit any of several executed proposals, so it also needs redo. |
| **Execution writes a small chain's new state to a reused buffer, and the commit copies it in place** | Chosen. The commit already excludes readers. The mutable bytes leave their package only as a copy, so no caller can forget a mark, as with [recycled versions](recycled-versions.md). |
| Tree nodes that a chain owns until a reader shares them | Not built. Admission reads the busiest merchants all the time, and every view shares the manifest. |
| **An immutable leaf that shares its page and holds a patch** | Chosen for its allocation |
| Active chains in slabs of 256 KiB, until their next checkpoint (92842ae) | Removed. Live objects fell from 329,000 to 132,000 and a collection from 290 to 186 ms, but the live heap grew from 831 to 1,106 MB. One run. |
| Slabs with free lists | Not built. All chains grow together, so dormant ones would pin the slabs of each smaller size. |

## Each change

Times are us per payment, before and after, in the same run.

| Change | Time | Allocated, from 8,660 B |
|---|---|---|
| In-place commit, outcomes that a payment does not copy, reused execution memory (141a878) | 20.8 to 19.1 | 5,840 |
| Patched leaves (292a582) | 19.1 to 20.2, **worse**, although unchanged decoding was also 7% slower | 4,840 |
| Bisection in leaves, searches without a `Reader`, one ack without a batch, one workspace for all drafts (949b86f) | 19.4 to 18.8 | 4,820 |
| A group's chains are prefetched at once, not between executions (in d487b07) | 19.8 to 19.2 | |
| Blocks and list nodes hashed in pairs; smaller arrays for decoding (708f7df) | 17.8 to 17.6 | 4,570 |
| Not kept: patched leaves hashed in pairs; a prefetch of the update buffer; trees from 4 KiB on; an early prefetch of each chain's first line | no gain | |
| Not kept: profile-guided optimization | 19.8 to 20.6 | 7,250 |

## Result

7746338 against the same commit with all kept changes, alternately.

| | Before | After |
|---|---|---|
| A voter's ledger, us per payment | 19.4, 17.8, 18.0 | 17.1, 16.7, 16.0 |
| A leader's, with the decoding of its inputs | 21.0, 21.3, 21.8 | 18.7, 19.1, 19.3 |
| Allocated by those two, KB | 8.7; 11.7 | 4.6; 6.9 |
| Allocated by `Execute` alone, KB | 6.1 | 2.2 |
| Live heap, MB | 784 | 831 |
| Replay of a tail, s | 1.9, 1.0, 1.2 | 1.7, 1.2, 1.3 |
| `cairn bench voter`, 15 minutes of past load, 30 s with the profiler, us | 58.8, 59.3, 58.9 | 55.9, 55.5, 56.2 |
| Of which background marking | 1.9, 1.8, 1.7 | 1.2, 1.0, 0.9 |
| Of which the commit, during which readers wait | 0.6, 0.7, 0.6 | 1.4, 1.4, 1.4 |
| The same benchmark on an idle machine, 14 s | 51.9, 57.2, 57.0 | 53.5, 53.4, 55.8 |
| CPU-seconds of that whole machine, with genesis and the stubs | 98, 103, 101 | 97, 107, 108 |

The idle machine's runs show no gain beyond their spread. Their higher total is unexplained: generating aged chains took 2.3 to 2.8 s in both builds.
Collections are rarer, but not shorter: a chain is still one object. A replay gains nothing, because it already packed each
chain once. A read of a small chain now copies up to 8 KiB, about 0.7 KB for a sender. The effect on p99 at 40 machines was not measured.

## What is left

**The wrong guess was that the prototype is fast because it works in place.** It also has one representation, no general map, no page cache, no payments root and no allocation
in decoding. Our profile of 17 us stays flat: SHA-256 takes 3.5, waiting for prefetches 1.6, the allocator 1.5, cold lookups 1.1, and nothing else much more than 1. A second, specialised
representation for senders would save about 1.6 us (**estimated**), which is 3% of a voter.

A young voter still allocated 6.9 KB per payment before the last change. The signature library had 1.2 KB of that, decoding 1.4, and the store and the transport about 1.

## Checks

The comparison with the released executor now abandons built, executed and rejected proposals around each batch. Two goroutines read meanwhile, and views of every batch are read again at the end.
It passes with the race detector, and fails with each of six planted bugs:

- A reader gets the mutable bytes.
- An execution writes in place.
- A chain that becomes a tree keeps its old pages.
- Changed outcome pages count as unchanged.
- The update buffer is reused before the commit.
- A patch aliases scratch memory.

One real bug passed the package tests and the simulator. `Builder` emitted a patched leaf without its patch, so a node with 250,000 chains refused its own genesis manifest.
That needs a manifest of more than 32 pages. `encodePage` now resolves patches itself, and a test crosses that size.
