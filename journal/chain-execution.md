# The cost of executing a payment

## Problem

The budget was 15 us per payment on each validator, beside the owner's signature. A payment touches a chain three times:
the sender's block, the recipient's block and the ack. It hashes about 3 us worth of bytes (measured by profile).

## Design

- A voter calls `VerifyBlock`, which compares with the proposed block in place. It builds no block and reuses the hash
  from decoding.
- The executor is pooled, so a block allocates little beyond what the next version retains. A payment makes 19 allocations of
  6.2 KB in all, including decoding and saves (measured).
- New outcomes go to a map of at most 32 entries that is merged at checkpoints. Otherwise each block would copy and hash the
  whole retention period, 1.3 to 3.5 KB per chain (estimated; not measured by itself).
- The state keeps the highest executed ID, so a new ID needs no outcome lookup.

## Measurements

`go test ./internal/worker -run '^$' -bench Voter -benchtime 1800x -cpu 1` follows 90 s of one partition of the
250,000-chain workload. It includes decoding, garbage collection and saves to a memory engine. The three versions ran at
the same time, three times, on a shared AMD EPYC virtual machine with a load average near 19.

| Version | us per payment |
|---|---|
| First version | 38.3, 33.4, 39.6 |
| With prefetching | 34.1, 27.7, 30.2 |
| With prefetching and transparent huge pages for the heap | 28.1, 23.9, 27.9 |

**The budget is missed.** The wrong guess was that hashing and allocation would dominate. SHA-256 is a tenth of the profile.
The largest items are first reads of a worker, a map node or a page: cache and TLB misses of several hundred nanoseconds each.

Prefetching reads one level of pointers at a time for 128 chains, so their misses overlap. The same change removed a read of
the chain's checkpoint that only replay needs. Together they gain 11 to 24%.

The huge page row is an experiment that called `madvise` on the heap's mappings from the benchmark. It gains a further 8 to
18%. It is a property of the process and not part of these packages.

Not tried: embedding root nodes in the chain version, which removes one miss per map and makes each version about 450 bytes larger.
