# Prefetch in execution

## Problem

Execution took 28 us per payment, of which SHA-256 took 3.8. The rest of the profile was first reads of memory: 5.1 us in cold
channel lookups (3.8 in `fastcache`), 1.6 in the recent channels, and 1.1 in the Go map of chains.

Figures are **measured** on one thread of a shared AMD EPYC, with old and new running at the same time. The stream has 250,000 chains
with two hours of channels, at 30,000 payments/s. It includes decoding, garbage collection and saves to memory.

## Design

A batch names every chain and channel that it will read. So 32 chains advance together, one pointer at a time: table slot, chain,
packed state, each level of the recent map, each level of the cold map. The results wait in the draft's channel set, which the
ledger rules fill in the same way when a lookup was not prefetched. There is no second executor.

- The page cache is our own ring, because `fastcache` copies each page and cannot prefetch. Readers search pages in place.
- The chain table is our own, because a Go map cannot prefetch.
- The prefetch is three instructions of assembly. An ordinary load blocks retirement until it completes.

Together they took the cost from 27.7 to 23.6 us. The wrong guess was that this would be most of the gain. The misses moved to the writes of
newly allocated memory: see [recycled versions](recycled-versions.md).
