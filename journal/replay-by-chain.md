# Replaying one chain at a time

## Problem

Executing the log tail was half of a rejoin's CPU time and two thirds of a restart's ([rejoin-cpu.md](rejoin-cpu.md)). The profile was flat: no
function had over 7%. In batch order, a user's chain is looked up, unpacked, copied and hashed four or five times, each time from cold
memory. A merchant rewrites and hashes a page of 2 KiB for every credit.

## Options

| Option | Verdict |
|---|---|
| Report ready after indexing the tail, and replay each chain at its first use | Not built. Catching up on 7 s of traffic touches 60% of the users and nearly all merchant work (estimated), so little is deferred. |
| Hash a running digest of changes between checkpoints, instead of the maps | Not built. It saves about 6% of a validator's CPU time (estimated), changes every state hash, and leaves the lookups and copies. |
| Group the effects by chain, and execute each chain's run at once | Chosen |

Below the pivot, the manifest is fixed and an uncovered run has no checkpoint, so chains are independent. That does not hold above it, where
batches are still executed in order.

**What it gives up.** The starting design compared the state hash of every replayed block. A run now compares each block's parent, results and outgoing
messages, but only its last state hash. That hash covers the whole resulting state, and nothing is served or signed from an earlier version. A wrong
intermediate hash in a certified block would go unnoticed here; voters and archives still check each one. Emitted acks are not checked again either, since they change no state.

**What it removes.** A replay now waits until the log reaches the pivot, so it never executes an unauthenticated batch. `Execute` and `Commit` no longer have cases for covered
effects.

## Measurements

One validator with 250,000 chains was killed after 150 s at 30,000 payments/s, and restarted from copies of that disk on 4 cores, without load. Figures are **measured**, in
alternating runs on a machine with a load average of 15 to 35. Each series has its own noise, so compare only within one. Every run also executes the batches above the pivot.

| Series | Version | Seconds to ready | User CPU, s | System CPU, s |
|---|---|---|---|---|
| 1 | In batch order (4073b54) | 5.7, 5.0, 5.9 | 20.2, 17.4, 19.9 | 1.2, 1.6, 2.7 |
| | By chain (fcc645d) | 4.5, 5.4, 5.5 | 10.6, 13.2, 15.9 | 6.2, 7.4, 4.8 |
| 2 | By chain | 6.0, 4.3 | 13.9, 14.6 | 8.9, 1.4 |
| | With fewer allocations (fda5d7c) | 6.3, 2.3 | 14.1, 7.6 | 9.2, 0.7 |
| 3 | In batch order | 7.1, 7.6, 6.6 | 18.4, 20.6, 18.9 | 8.1, 8.2, 6.0 |
| | By chain, with fewer allocations | 4.2, 5.1, 4.8 | 11.2, 12.5, 12.4 | 4.3, 6.7, 5.2 |
| | The same with `gc_percent` 40 | 5.3, 4.4, 4.7 | 16.8, 15.1, 15.8 | 3.2, 1.4, 1.5 |

**Wrong guess.** We estimated 6 CPU-seconds instead of 17, and overlooked the kernel. On these VMs the first touch of memory takes 2 to 4 s per GB, unless
another process has just freed it. That confused series 1 and 2, so series 3 pauses between runs. A lower `gc_percent` touches 1.3 GB instead of 2.2 GB and spends the
saving on marking.

## Under load

All **measured** at 30,000 payments/s with 2 GB. The later commits also have signature exemptions and paced serving.

| Set-up | Before | After |
|---|---|---|
| Restart, 4 pinned validators on one idle VM, alternating (4073b54, 6c2f7a2) | 5.5, 5.5; 5.1, 4.2; 4.2, 5.4 s | 3.2, 3.2; 2.9, 2.8; 3.1, 3.8 s |
| Its CPU time | 14.8 to 19.8 s | 9.5 to 11.4 s |
| Wipe, 7 VMs of 4 cores; other VMs each time | 17.8, 17.3, 21.3 s | 15.7, 14.6, 15.4 s |

An alternating comparison of wipes with 7 pinned validators is not usable. The VM's host withheld up to half of its CPU time, and three of the six runs, of both versions, never drained their backlog.

Of 13 mutations of the new code, the tests first detected 11. The other two remove the learning of committee changes from the tail, and the wait until they are stored.
Neither is dead code, and `replica/replay_test.go` now detects both. Without the first, the replay needs a peer. Without the second, a tail of an unknown epoch stops the partition.

## Execution in batch order

The same work tried to make a voter cheaper. Four versions of `BenchmarkVoter` shared each of four cores, so that they had the same noise. Figures are **measured** CPU seconds for
1,050,000 payments.

| Version | Seconds | Kept |
|---|---|---|
| fcc645d | 17.1, 15.7, 15.4, 16.8 | |
| Arenas for decoded lists, and a reused buffer for a small chain's pages: 7.6 allocations per payment instead of 18.2 | 15.5, 15.4, 14.3, 15.2 | yes |
| Also prefetching the paths to merchants' channels and to manifest entries, one level at a time | 15.8, 14.4, 13.8, 15.4 | no: 2% for 70 lines |
| Also prefetching each worker's second cache line | 15.7, 15.1, 14.0, 14.9 | no |

One validator then held 30,000 payments/s for 18 minutes, unaudited. Its CPU time per payment rose by 11% and its resident memory from 2.0 to 5.0 GB.

## What remains

A third of a restart is page faults. Loading and verifying 250,000 heads is 16%, executing runs 19%, reading and indexing the log 16%, and the batches above the pivot 11%; those shares include their faults.
