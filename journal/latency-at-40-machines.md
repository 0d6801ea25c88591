# Settlement latency and rejoin on 40 machines

The targets at 30,000 payments/s are p50 150 ms, p99 500 ms and a rejoin in 20 s. We missed all three, widely in a first
pass and by less in [a second](#second-pass). This entry records what we tried. The setup is that of [released-figures.md](released-figures.md). Figures are **measured**
unless marked. Tuning runs were made once each and were not audited, and VMs of the same size differ by a factor of 2,
so only large differences mean anything.

## The roofline

| One payment, per validator | Limit (estimated) | Measured |
|---|---|---|
| CPU | 35 us | 65 us: 19 signatures, 12 kernel, 34 the rest |
| Received | 350 B | 345 B |
| Written | 350 B of log | 1,500 B with checkpoints and compaction |

| Rejoin of 2.2 GB | Limit (estimated) | Measured |
|---|---|---|
| Network, from four peers | 5.6 s, and 11 s of CPU | 10.0 to 11.9 s for the whole download |
| Hashing | 1.5 s of CPU | overlaps the network |
| Disk | 11 s buffered, 1.1 s with direct I/O | overlaps the network |
| Outbox rebuild, replay of about 45 s of batches, fence | 6 s at 18 us per payment on 4 cores | 9.1 to 13.0 s |

The download takes twice the network's limit, and shares the cores with the partitions that already replay. The rest is CPU time.

## Why the tail is long at half of the CPU capacity

A validator uses 2.0 of its 4 cores on average, and we expected queues to be short. But a batch needs 31 of 40 votes
twice, and a payment needs two batches, or three through a relay. So a payment is late whenever ten validators are slow at
any of four to six moments. The garbage collector marks for about 1 s in every 6 s, each node checkpoints and compacts,
and the slowest VMs have half the speed. A batch took about 50 ms at the median and 350 to 430 ms at p99. A late batch
makes the next one larger, and so later still.

## Options

Settlement p50 / p99 in ms at 30,000 payments/s. The runs span several sets of VMs and several commits.

| Change | Before | After | Kept |
|---|---|---|---|
| Split signature checks, with relays | 1,389 / 10,752 | 477 / 3,302 | yes |
| Relays off | 477 / 3,302 | 419 / 5,811 | off below 32 MiB |
| `GOMAXPROCS` 8, or 3 | 419 / 5,811 | 531 / 7,782, or 870 / 6,707 | no |
| CUBIC congestion control | 419 / 5,811 | 442 / 2,509 | no: a host setting, and one run |
| No durability margin | 630 / 5,018 | 480 / 2,944 | no: unsafe |
| 16 partitions instead of 8 | 630 / 5,018 | 909 / 5,760 | no |
| Checkpoints every 15 s instead of 30 s, and no huge pages | 630 / 5,018 | 2,202 / 9,421 | no |
| Clients leave a lagging node, and the collector's target is 400% | 630 / 5,018 | 370 / 2,227 | yes |

Two rows mix two changes, because starting the machines cost minutes. Their separate gains are unknown.

### Partition count

| Partitions | 15,000/s | 30,000/s |
|---|---|---|
| 2 | 232 / 832 | not held |
| 4 | 157 / 426 | 707 / 6,246 |
| 8 | 142 / 454 | 370 / 2,227 |
| 16 | 338 / 1,235 | |

A partition has one event loop, so few partitions leave cores unused while the busiest one queues. Each batch
costs about 2 ms whatever its size, so 16 partitions at 40 ms need 0.8 cores before any payment (estimated). We chose 8 for 4 cores.

### Checkpoint interval

At 15 s a node wrote 56 MB/s instead of 40 MB/s and rejoined in 35.7 s instead of more than 40 s. The shorter tail did
not pay for the latency, so the interval stays at 30 s.

### Rejoin

Rejoins under load took 24 to 45 s, and 48.5, 60.1 and 74.6 s on one set of slow VMs. We had guessed that the disk was the
limit, and [direct I/O](direct-io.md) did fix the download. The profile then showed the rest: the first partitions to
catch up began to vote, and their signature checks took the cores from those still replaying. A joiner now delays
voting while other partitions catch up (af6e1e5), and reads snapshot frames into pooled memory (aba46e8).

Alternating on one network of 100 validators: 37.2, 36.2 and 28.8 s before, and 19.5, 32.8 and 32.2 s after. On 40
validators the result is 21.0, 23.6 and 21.4 s.

## Second pass

The explanation above was incomplete. Timing every step of every batch showed that the slow batches had a slow *leader*, not ten slow voters. Four changes followed:
[packed chains](garbage-collection.md), [leader choice](leader-choice.md), [compute slots](compute-slots.md) and
[retries that cost less under a backlog](delivery-backlog.md). Before the last, one slow second could tip a partition into a backlog that never cleared.

| Version, one run of 80 to 120 s | p50 / p99 | Worst window |
|---|---|---|
| 2553d8b, data on a loop device, 40 clients | 1,299 / 18,842; 18% not settled in 20 s | 19,763 |
| 2553d8b, data on the VM's disk, 4 clients | 283 / 2,394 | 3,789 |
| 8bd6f68, 2 clients | 210 / 733 | 883 |
| 28e780b, 6 partitions, 1 client, with three rejoins (144 s) | 166 / 534 | 701 |
| The same on 40 other VMs, without rejoins | 194 / 694 | 947 |
| c8e1e76, other VMs again, with one rejoin of 31.1 s | 157 / 502 | 576 |

The first pass kept its data on a loop device, which doubles the bytes written. The later runs do not, and the first two rows mix that with the client count.
So compare with the second row, not with the first pass. The new code was not run with 40 clients. Six partitions are an interpolation between the measured four and eight.

## What remains

The gap is not a hardware limit: a payment still costs 66 us against 35. No single function is over 10% of it.

1. A batch has a fixed cost of about 5 ms per validator, and a partition has one in flight. Chained votes would halve the certificates and fsyncs, but need a new argument for the signing fence.
2. Signatures take 17 us. Field arithmetic with AVX-512 would be faster. The library has none, and we will not write our own.
3. A restart or rejoin executes every block of about 40 s and checks each state hash. Five seconds need a shorter tail, and so cheaper checkpoints.
