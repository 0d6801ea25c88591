# A validator's CPU time per payment

## Problem

Capacity was 50,000 payments/s on 4 cores, against a target of 80,000. Two validators of 4 cores with 6 partitions used 85% of their cores at saturation,
so the limit is CPU time and not idle cores. All figures here are **measured** unless marked, on a shared 32-core virtual machine with a load average of
10 to 50. Times there are about 1.6 times those of the idle machine, so only differences within a pair mean anything. No run was audited.

| Share of a `perf` profile; 4 validators of 2 cores, 250,000 chains, 16,000 payments/s | % |
|---|---|
| Owner signatures at admission, on the admitting node and again on the leader | 13.5 |
| Owner signatures of voters; four validators cannot split them | 12 |
| Voters' execution | 19 |
| Leaders' builds, for a third as many batches | 10 |
| Saves and Pebble's writes and flushes | 7 |
| Garbage collection and sweeping | 5.5 |
| Reading the sender for admission and for the result | 5.5 |

No other part has more than 4%.

## Method

Two networks ran at the same time on the same cores, one with each version. Each had 4 validators of 2 cores, 62,500 chains, 2 partitions, batches of 80 ms
and 8,000 payments/s. The figure is process CPU time per payment over 30 s, after 33 s of load. Two copies of one version differed by 0.8%. The binaries used cgo.

## Kept

Each row is compared with the version just before it.

| Change | CPU time in three pairs, % |
|---|---|
| Results come from the executed blocks, without a read of each chain | +0.1, -1.5, -0.7 |
| A leader collects signatures while its proposal is open | -1.6, -2.9, -4.8 |
| `Build` makes one pass through a `Draft`, as voters do | -1.1, -0.4, -1.7; 9% fewer bytes allocated |
| The event loop reuses goroutines, whose stacks have grown | -1.4, -0.8, -3.8 |
| Workers are prefetched, as chains already were | -3.4 of `BenchmarkVoter`'s time, in one run that switched at random between batches |
| **All five (f423835 against c4915b7)** | **-8.7, -7.0, -6.1**; 17 allocations per payment instead of 22 |

The first and third rows are near the noise. They also shorten the leader's serial path. Only the last two help a validator that neither leads nor admits, so
40 validators gain less: about 3% (estimated). Offered 15,000 payments/s each, the old and the new network certified 11,488 and 11,883; 9,642 and 11,508; 10,378 and 10,637.
At 11,000, in one pair, the new one used 1% more CPU time, for half as many batches again and a p50 of 512 ms instead of 714.

### Signature groups

| Signatures in a group | 1 | 8 | 16 to 94 | 96 | 192 | 384 | 1,024 |
|---|---|---|---|---|---|---|---|
| us each, best of 15 | 33 | 23 | 20 to 22 | 18 | 16 | 14 | 13 |

Below 95 the library also allocates 2.6 KB of tables per signature. A leader used to check each forwarded message on arrival, although no operation can enter a batch
before the open proposal has its certificate. It now waits for that certificate, for 193 signatures or for 0.5 s.

The first version let the next proposal start during that check. With a round trip of 80 ms, the operations then missed their batch, which
`TestNoBatchMissesWaitingWorkAcrossLeaderChanges` caught. The proposal now waits for that one check.

## Not kept

| Change | CPU time, % | Reason |
|---|---|---|
| Profile-guided optimization | +4.4, +4.2 | It caused 40 allocations per payment instead of 22. A build also took 5 minutes of CPU time. |
| Admission reads the sender without allocating | -0.1, +0.4, -0.4 | No gain |
| Admission prefetches the senders | -0.1, -1.8, +1.2 | No gain |
| Smaller decoding arenas, pooled bundle buffers, evidence without copies | +1.7, -0.7, +1.1 | No gain from 4% fewer bytes |
| Prefetching 4 or 16 KiB of a chain instead of 512 bytes; prefetching in `Commit` | Within 1 of `BenchmarkVoter` | No gain |
| An ack unpacks only the outbox | -2.1 of `BenchmarkVoter` | A second packing path, for under 1% of a node |
| A cache of the owners' decompressed keys | -1.3, -0.5, -0.5 | The library keeps 1.5 KB per key, so 375 MB for 250,000 chains (estimated). |
| `runtime.gc_percent = 400` | -2.1, one pair | A [large heap](garbage-collection.md) lengthened the tail on 40 machines. |
| 96 to 192 signatures as one group, at 3,600 payments/s | -0.7, -1.7, -3.4 | It adds about 1 ms to a batch (estimated), and batches at capacity are larger anyway. |
| A timer slack of 0.5 ms | See below | A longer tail |

**Wrong guesses.** We expected 1% for each KB of allocation, 3 to 5% from profile-guided optimization, and 5% from the key cache, which is what decompressing keys takes in a profile.

### The fixed cost of a batch

With 40 validators on 12 cores, one partition and 1,000 payments/s, the lock and the certificate took 17.5% of the CPU time, log writes 7%, and the Go scheduler 10%.
Another 18% was Go's monitor thread, which sleeps for 20 us at a time while any goroutine runs.

A timer slack of 0.5 ms lengthens those sleeps. With 16 validators at that load, it saved 12 to 13% in four pairs, at equal latency. But four busy validators saved
0 to 9%, and their p99 was higher in five of six pairs, such as 363 against 325 ms and 386 against 325 ms. That thread also hands over the processor of a
goroutine that is in a system call, which may be the cause. For a mostly idle network, `TimerSlackNSec` in a systemd unit sets the slack.

## What remains

80,000 payments/s need about 40 us per payment, and these changes should have led from 54 to about 50 (both estimated). At 55,000/s we then measured 53 to 54, with cold channels, against 55 to 57 earlier. Signatures alone take 15 us with four validators, near the
library's limit. The rest is cache misses in many places, none of which costs more than 2%.
