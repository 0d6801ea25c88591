# Hints instead of square roots

## Problem

Signatures were 14 of a voter's 36 us per payment, and the [gate](payment-cost.md) needed 6 us less in all. On 40 machines at 90,000/s they were 44% of the profile: 25 points in the multiplication of the owners' groups, and 10 in decompressing points.
Every voter takes the same square roots: one for each commitment, and one for each key that its cache lacks, which at the national scale is nearly every key. All figures are **measured** on a busy AMD EPYC, unless marked.

| Operation | Time |
|---|---|
| Decompressing a point | 2.9 to 3.3 us |
| Building it from both coordinates, with the test of the curve equation | 0.3 us |
| Adding two points: inside the library's multiplication; through its public method | 85 ns (calculated); 165 ns |
| The multiplication per signature, in groups of 27, 50, 100, 240 and 512 | 11.9, 11.0, 9.2, 7.4, 6.7 us |

## What a node checks for one batch

Its share of the owner signatures, the lock, the certificate, and the leader's signature of each forwarded part of the draft. [Other partitions' certificates](source-certificates.md) and clients' results cost no check.
The lock and the certificate cannot share a group, because the node's commit vote comes between them.

## Options

| Option | Gain per payment | Verdict |
|---|---|---|
| **Send each x coordinate along** | See below | Built |
| **Remove the surplus votes of a lock's faster half** | 0.2 us (calculated from 30 votes and 28) | Built |
| **Check a draft's small parts in one group** | 0.5 us at 720 operations per batch, and none at 200 | Built. Owner signatures took 1.65 and 1.66 s instead of 1.87 and 1.82, in pairs of replays of 359,508 payments. |
| Our own multiplication, with better windows and wider tables for the members | None | It saves a quarter of the additions (calculated), but the public addition takes twice as long. |
| A Go library with AVX-512 IFMA | Unknown | The only candidate, `narya-ed25519`, was not available from the module proxy, and was not evaluated. Some of the VMs lack those instructions. |
| A share of 40% | 1.2 us (calculated), since smaller groups cost more per signature | Each lock would wait for 14 of 16 members, instead of 14 of 20. |
| Sparse coefficients with 128 bits of entropy | 0.4 us (calculated) | New cryptographic code for 1% |
| Skip the node's own vote | 0.1 us (calculated) | Not built |
| Authenticators instead of signatures in a lock | 2 us (estimated) | A node could hold a lock that it cannot show to others. |
| Tables for hot keys, or merged terms | None | The signatures of one key already share a term. |

A hint needs no trust: the curve equation leaves x and -x, and the encoding has the sign. `curve25519-voi` cannot build a point from coordinates, and `filippo.io/edwards25519` has no vectorized multiplication.
So the second library validates the point, and an `unsafe` conversion passes it to the first. Both store four coordinates in five limbs. A test at startup confirms that, and otherwise turns hints off, as on 32-bit platforms.

## Result

`cairn bench voter` at 30,000/s with `perf`, both builds at once, one run. The multiplications, which did not change, took 9% less in the second build's run, so the last row is scaled by that.

| Microseconds per payment | Before | With hints |
|---|---|---|
| Owner signatures | 9.0 | 6.3 |
| Locks and certificates | 5.8 | 4.5 |
| Sum, at equal speed | 14.8 | 11.8 |

A cold key saves 1.5 us more per payment (calculated), and a voter's key cache now stays nearly empty. The multiplications are 84% of what is left.

**The cost** is 64 bytes for each operation in a draft, or about 45% more, and 900 bytes in a lock or a certificate. Between VMs that takes a voter about 0.7 us per payment (estimated from 9.5 ns per byte received and forwarded), so the keys' hints only
pay where keys are cold. Slow links get no hints in drafts. An entry node takes the root of every key, even a hot one, which adds about 3 us to each of its own clients' payments.

One recording of the new build, made at a load average of 60, failed both of its replays in the same partition, while the machine had a load average of 200. The next three replayed. The cause was not established.
