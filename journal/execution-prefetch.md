# Prefetch in execution

## Problem

The budget for executing a payment is 9 us, and it took 28, of which SHA-256 took 3.8. Much of the rest was first reads of memory: 5.1 us in cold
channel lookups (3.8 in `fastcache`), 1.6 in the recent channels, and 1.1 in the Go map of chains.

## Method

Figures are **measured** unless marked. One thread follows a stream of 250,000 chains with two hours of channels, at 30,000 payments/s, and checks every
hash against the start, 69652c8. They include decoding, garbage collection and saves to memory. The harness is not in the repository.

The AMD EPYC machine was shared, with load averages of 10 to 100. One binary took 27 to 40 us, and a load from memory 250 to 310 ns. Builds that ran side by side
differed by up to 9% from themselves, and sharing a core through the scheduler added 5 us of signal handling. So the builds below took turns on one core, a third of a second of the stream
each. Differences under 3% are unresolved.

## Design

A batch names every chain and channel that it will read. So 32 chains advance together, one pointer at a time: table entry, slot,
packed state, each level of the recent map, each level of the cold map. The results wait in the draft's channel set, which the
ledger rules fill in the same way when a lookup was not prefetched. There is no second executor.

- The page cache is our own ring, because `fastcache` copies each page and cannot prefetch. Readers search pages in place.
- The chain table is our own, because a Go map cannot prefetch.
- The prefetch is a loop of assembly. Go has no intrinsic for it.

## Results

| Build | us per payment, two runs |
|---|---|
| Start | 35.1, 35.6 |
| Prefetch, with the page cache and the chain table (not timed apart) | 26.1, 25.6 |
| Also [recycled versions](recycled-versions.md), an ack that unpacks only the outbox, and a cold merge in one pass | 26.2, 24.7 |
| Also the two changes that gained below | 24.9, 24.4 |

Removing the recycling then gained 0 to 6%. A leader's `Build` and commit fell from 43.9 to 31.3 us (one run, with recycling).

A new network gains less. `cairn bench voter` replayed one recorded stream, alternately, to 69652c8 and to the same commit with the final ledger. The whole node took
73.9 and 69.9 us per payment before, and 66.6 and 63.1 after. The tasks that execute chains took 22.7 and 22.3, and then 16.0 and 15.4. In four more
pairs, both builds fell behind the stream on the overloaded machine and failed.

| Change, by itself | CPU time | Kept |
|---|---|---|
| Chains stay trees from 5 or 8 KiB on, not 16 | -6% at 5 KiB; 8 KiB is within 1% of that | 8 KiB, since trees cost the collector |
| No prefetch of recycled buffers | -2% | yes |
| No prefetch of the recent map's path; none of a branch's other children | +8%; +3% | no |
| Groups of 8; of 64 | +2%; 0 | no |
| Prefetching into L2 only | no gain (noisy method) | no |
| Outcomes in their own slice, which a payment does not copy | 0, twice | no |
| A leaf search that skips four entries, and a tighter decoder of cold pages | 0 | no |
| Shared memory for exports, and a hash table for a block's channels | 0, with 7% fewer allocations | yes |

The checkpoint schedule followed a pointer for each batch of the interval, which was 1.0 us of a leader's profile. It now scans one array.

## What is left

**The budget is missed.** The in-place prototype took 10.3 and 10.6 us beside 25 to 28 for this code. Two guesses were wrong: that misses were most of the
gap, and then that allocation was. Executing each batch twice in a row took 17.8 us the first time and 16.8 the second, so what remains is
instructions, and no part has more than a tenth of them. Shares of one profile of 29 us:

| Part | us |
|---|---|
| SHA-256 outside decoding | 3.6 |
| Unpacking and packing | 3.1 |
| Copying pages and branches of recent channels | 2.6 |
| Channel lookups, with their prefetch | 3.0 |
| Checkpoint blocks, the manifest and exports | 3.5 |
| Decoding | 1.8 |

The prototype's executor handles only payments, in one representation, and hands no version to a reader. Changing pages in place would remove the second and third rows, about a fifth
(**estimated**). It needs readers that apply an undo record under a lock for each chain. An index of the runs in a cached cold page would save about 0.5 us (**estimated**).
A vector SHA-256 saved the prototype 1.3 us (taken from its report), which is 2% of a validator's 62. The first was [built later](in-place-commit.md), and gained half of that estimate.
