# The cost of executing a payment

## Problem

The budget was 15 us per payment on each validator, beside the owner's signature. A payment touches a chain three times:
the sender's block, the recipient's block and the ack. It hashes about 3 us worth of bytes (measured by profile).

## Design

- A voter calls `VerifyBlock`, which compares with the proposed block in place. It builds no block and reuses the hash
  from decoding.
- The executor is pooled, so a block allocates little beyond what the next version retains. A payment makes 13 allocations of
  5.2 KB in all, including decoding and saves (measured).
- New outcomes go to a map of at most 32 entries that is merged at checkpoints. Otherwise each block would copy and hash the
  whole retention period, 1.3 to 3.5 KB per chain (estimated; not measured by itself).
- The state keeps the highest executed ID, so a new ID needs no outcome lookup.

## First measurements

At commit 8277ecb, `go test ./internal/worker -run '^$' -bench Voter -benchtime 1800x -cpu 1` follows 90 s of one partition of the
250,000-chain workload. It includes decoding, garbage collection and saves to a memory engine. The three versions ran at
the same time, three times, on a shared AMD EPYC virtual machine with a load average near 19.

| Version | us per payment |
|---|---|
| First version | 38.3, 33.4, 39.6 |
| With prefetching | 34.1, 27.7, 30.2 |
| With prefetching and transparent huge pages for the heap | 28.1, 23.9, 27.9 |

That missed the budget. The wrong guess was that hashing and allocation would dominate. SHA-256 is a tenth of the profile.
The largest items are first reads of a worker, a map node or a page: cache and TLB misses of several hundred nanoseconds each.

Prefetching reads one level of pointers at a time for 128 chains, so their misses overlap. The same change removed a read of
the chain's checkpoint that only replay needs. Together they gain 11 to 24%.

The huge page row is an experiment that called `madvise` on the heap's mappings from the benchmark. It gains a further 8 to
18%. The node now does this; see below.

## Second measurements

From commit 1659af3 the benchmark holds all 250,000 chains. These runs used `GOGC=200` and `-benchtime 900x -cpu 1` on an idle
32-core AMD EPYC virtual machine, alternating between the first row and the other three. All are measured.

| Version | us per payment | Allocations per payment |
|---|---|---|
| With prefetching (1659af3) | 18.1, 14.6, 14.9 | 18.8 |
| Fewer objects, and preloaded chains (e7f19e5) | 14.5, 13.1, 12.6 | 13.1 |
| The same with `-hugepages` | 12.5, 11.0, 13.0 | 13.1 |
| The same with `-hugepages` and `GOGC=400` | 13.3, 12.3, 11.4 | 13.1 |

Half of the first figures was therefore the busy machine. "Fewer objects" puts a small leaf and its page in one allocation (846f49a),
and makes `Commit` use cached sizes and an intrusive list (37f0e6f). They were not timed separately. That row also loads the chains
before the timer starts, which the first row does not, so part of its gain is not real. A higher `GOGC` gained nothing. The benchmark
understates garbage collection, because its stored batches enlarge the heap without holding pointers.

## On real processes

Four local validators with `GOMAXPROCS=4`, 250,000 chains and 8 partitions took 1,000,000 payments offered at 20,000 per second, on the
same idle machine. One was then killed and restarted. Every audit passed. **No version held the rate:** p99 was 14 to 28 s, and the cause
was not found, so these are figures of an overloaded network.

| Version | CPU seconds of one node under load | Seconds from restart to ready |
|---|---|---|
| Neither | 94.2, 101.8, 99.9 | 7.8, 7.4, 7.2 |
| Preloading | 93.1, 108.8, 96.0 | 7.8, 7.6, 7.6 |
| Preloading and huge pages | 90.0, 96.4, 86.6 | 7.9, 6.5, 7.3 |

Huge pages saved 3 to 11% of the whole node's CPU in each pair and are on by default. The Go runtime never asks for them, so
`hugepage.AdviseHeap` allocates the future heap without touching it, marks it and frees it.

Preloading read the heads in store order when the ledger opened, because a profile had shown 7 us per payment in random head lookups.
It gained nothing measurable here and was removed. It is in commit e7f19e5, and may be worth another trial on a disk whose reads miss the page cache.

Not tried: embedding root nodes in the chain version, which removes one miss per map and makes each version about 450 bytes larger.
