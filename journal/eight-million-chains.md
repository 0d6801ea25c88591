# Eight million chains on one node

## Question

One node of a national network has 8 million chains and 8,300 payments/s. On version 3 it rejoined in 50 s. Does version 4 take at most 10 s and 4 GB,
and can a test network of that size be created and checked in minutes?

## Decisions

- **Accounts follow from a seed.** Each has an equal interval of the 64-bit IDs and a pseudorandom offset in it, so they come in ID order without a sort.
- **They share 2^20 owner keys.** A key takes 20 us, which would be half an hour on each node for 100 million. That many still exceed a node's key cache.
- **One joiner lists the balances,** in four ranges at once. The signed answers of f + 1 validators take 20 us per chain. The audit still compares the nodes.
- **The audit lists in four ranges too,** sizes its maps once, and checks the pages against a sorted slice.

## Measured

At 51fc64b8, with the command in [Benchmarks](../docs/operating/benchmarks.md#millions-of-chains). Three runs at once on an idle machine, each with
ten cores and four validators of two cores. All were valid and audited.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Rejoin, s | 5.28 | 5.26 | 5.49 |
| of which the download of 740 MB | 3.86 | 3.65 | 3.86 |
| CPU time, s | 10.5 | 10.5 | 11.0 |
| Peak memory, MB | 2,746 | 2,773 | 2,717 |
| The worst 10 s window's p99, ms | 90 | 277 | 282 |
| Balance check and audit, s | 16 + 83 | 16 + 82 | 17 + 81 |

Before the listings were split, one run on a busy machine took 47 + 128 s. Every row is in memory, so no chain is cold, and a payment reads no disk.

The same at cab605e1, after [the joiner's changes](one-busy-core.md#the-joiners-changes) and with a memory limit of 3900MB. All were valid and audited.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Rejoin, s | 5.06 | 4.86 | 5.26 |
| of which the download of 700 MB | 4.25 | 3.64 | 3.64 |
| CPU time, s | 8.9 | 9.1 | 8.9 |
| Peak memory, MB | 2,558 | 2,570 | 2,773 |
| The worst 10 s window's p99, ms | 159 | 185 | 174 |
| Balance check and audit, s | 12 + 26 | 14 + 25 | 14 + 23 |

## Limits of this result

- Most rows were still those of genesis, at about 70 bytes instead of 105. A network in which every account has paid downloads an estimated 280 MB more.
- The chains have no records.
- 20 million chains in 12 partitions took 130 CPU-seconds and 1.2 GB to generate (one run). Every partition iterates over all accounts, so 100 million take an
  estimated 8 CPU-minutes. An audit of that size would need an estimated 60 GB.

## Wrong guess

A stale read was to avoid the signed answers. It does not: only a read from one named validator does.
