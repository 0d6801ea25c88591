# What the single-machine measurements found

[released-figures-single-machine.md](released-figures-single-machine.md) has the commands and current figures. Every
number here is measured.

## The checkpoint store did not level off

In the first 30-minute run the logs stayed near 20 MiB, but the store grew by 18 MiB a minute, to 488 MiB. After 12 minutes,
519 of its tables, with 194 MB, were heads in level 0.

Heads sort by batch height. When every chain is active, a flush deletes only heads of the last half minute, so each table
overlaps only a few neighbours, and level 0 never reaches the depth of 40 that starts a compaction. The store's benchmark
simulates two minutes, which did not show it.

| Option | Result |
|---|---|
| Rely on the limit of 1,000 tables in level 0 | The first run. The store shrank once, by about 70 MiB, and grew on. |
| A lower depth | Not tried again: depth 4 wrote four times as much ([store-write-volume.md](store-write-volume.md)). |
| Manual compaction by size | Not built. It needs a goroutine, and a reference size that survives restarts. |
| Delete the unused key before the first head in each garbage collection (chosen) | Every new table overlaps all older ones. The store peaks at 73 to 77 MiB. |

The cost is that a partition's live heads are rewritten about every 40 savepoints, as they already are when long-dormant
chains become active. `TestReplacedHeadsReleaseDiskSpaceWhenEveryChainIsActive` fails without the change.

Peak resident memory rose by about 1 MiB a minute in the second run, and similarly in the first. In a further run of four
minutes with checkpoints ten times as frequent, resident memory was 108, 181, 209 and 208 MiB at intervals of 47 s, while the
live Go heap stayed at 22 to 25 MB. Its profile grew only in log write buffers and in a bounded LRU cache of hashes (2 MB).
That suggested caches that were still filling. Finer profiles found [two such caches and a leak](soak-memory.md).

## Calls

- `WaitCredits` for a payment that had settled seconds earlier took 1,245 ms. The credit had left the index, and the node
  waited a second before it traced the credit through the state, unless the caller set `retry`. The node now infers that
  from the ID's timestamp, and the median is 1 to 8 ms.
- `GetPayment` decoded the batch of the credit twice, and now does so once. This gain was not measured by itself. With 2
  partitions before the change, its gRPC p50 and p99 were 12.5 and 46 ms (one run). With 8 partitions after it they were 3.0
  to 4.6 and 13 to 28 ms. `GetChain`, which did not change, went from a p99 of 25 ms to 7 to 12 ms, so most of the gain is
  the smaller batches.
- The 10 ms goal is missed. Reads run on the partition's event loop, behind batch execution. The next steps would be reads
  from an immutable version off the loop, and an index of the blocks within a logged batch.
- Not fixed: `snapshot export` takes 11 to 12 s for 250,000 chains in 8 partitions, against 6.3 s in 2. A statement reads
  every unindexed batch twice, even for a chain with few blocks. The large network's worst window had a p99 of 0.9 to 1.4 s;
  `chain checkpoint --all` is the suspected cause, and was not isolated.

## Overload

The first attempt took 12,000/s as the capacity, from trials of 8 s, and kept 78% of it at 24,000/s. Short trials overstate
capacity: they end before the first checkpoints. Over 120 s the network holds about 9,000/s. In one set of searches, during
which the host withheld 688 core-seconds, it did not hold 7,100/s.

With clients that retry instead of failing, the excess waits in the client, and latency had not recovered 30 s after the
overload ended, in any of four runs. Those runs offered 22,000 or 24,000/s and settled 6,969, 12,041, 12,073 and 12,555/s.
The recovery figure in the docs therefore describes the network, with clients that accept a refusal.

## FastPay

Its most efficient setting of those tried was one shard over UDP: 3,331 payments per CPU-second at committee size 4, against
2,466 over TCP and 2,401 with four shards (one run each). Four shards at size 40 did not finish in seven minutes. The ratios
in the docs are for e638020, and use FastPay's best of all runs. They fell from 2.3x and 15.6x at 9fc58d1: FastPay was faster in the later runs, and Cairn was 2% slower with 4 validators and equal with 40,
although its voters now check fewer signatures. We did not find why. The rest of this paragraph is about 9fc58d1. An earlier version of Cairn reached 7,244 to 9,006 with 4 validators and 16,438 to
17,209 with 40, for worst-case ratios of 2.2x and 18.6x. The second has fallen to 15.6x although Cairn gained 4%, because one FastPay run reached
1,112 where its earlier best was 886. Its binary and command were the same, so we attribute that to the shared host.

Cairn's figure depends on the rate, because a batch has a fixed cost. The earlier version, with 40 validators:

| Machine | Payments/s | Validator CPU per payment | Worst window's p99 |
|---|---|---|---|
| Busy | 4,000 | 106 us | 2.5 s |
| Busy | 9,000 | 61, 58 and 60 us | 13.6, 1.5 and 11.1 s |
| Busy | 10,000 | 63 and 63 us; a third search was ended after 130 s without a result | 40, 48 and 51 s |
| Otherwise idle | 6,000 | 80 us | 480 ms |
| Otherwise idle | 10,000 | 53 us | 736 ms |

The third figure at 9,000/s is a further run, started at 9,000/s, in place of the search that was ended.
