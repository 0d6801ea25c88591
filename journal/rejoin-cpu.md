# The CPU time of a rejoin

**Problem.** Under 30,000 payments/s a wiped validator of 4 cores took 21 to 24 s, and was CPU bound.

**Setup.** A quarter of that workload on one shared machine: 4 validators, 8 partitions, 62,500 chains, 500 MB, 160 ms
batches and 7,500 payments/s, with the joiner pinned to one core. `cairn bench rejoin --network` wiped it repeatedly while
its binary or tuning alternated. The runs were not audited. Figures are **measured** unless marked. One binary took from 10.6 to
17.4 s, so batch counts and profile shares say more than the times do. Each share is from one profile.

**Wrong guess.** We expected to gain most from the download. Receiving, verifying and ingesting were 27% of the profile,
largely TLS, SHA-256 and system calls. Reading and executing batches were 52%. A restart without a wipe was even *slower*
than a wipe.

## Restore slots

Every partition chose its pivot at the start, and then had to execute all that was certified during the whole rejoin.
If partitions take turns, the mean pivot is later by almost half of the rejoin. About 1,500 of the batches are below the pivots
(estimated from the intervals). All rows are one binary.

| Slots for 8 partitions | Replayed batches | Peak memory, MB | Seconds |
|---|---|---|---|
| 8, as before | 2,049, 2,104, 2,414, 2,522 | 1,686 to 2,028 | 12.1, 12.3, 19.4, 22.5 |
| **3** | 1,825, 1,923, 1,907, 1,829 | 1,289 to 1,772 | 11.4, 15.1, 14.0, 11.6 |
| 1 | 1,629, 1,704, 1,757, 1,666 | 1,152 to 1,428 | 8.9, 11.5, 18.4, 13.5 |

One slot is best on one core with no network delay. On [four cores](#on-separate-machines), 3 slots left 6 to 11% of the CPU time idle, and 2 were
no faster.

The first version gave the first slots to whichever partitions asked first. `TestJoinersServeEachOther` failed, because all
joiners then began with the same three. A random delay fixed it. `BenchmarkMassRestore` takes 16.5 s, against 16.8 s
[before](snapshot-sources.md).

## Reading and decoding the tail

| Change | Measure | Before | After |
|---|---|---|---|
| One log read for up to 16 batches, instead of two for each | Share of the profile | 4.1% | 1.3% |
| Skip covered blocks and roots below the pivot | Share of decoding | 9.8% | 5.0% |
| Append in pieces of 256 KiB | Allocated for the log's buffer | 178 MB | under 10 MB |
| A source encodes pages into a response of the right capacity | Its CPU time for chunks | 0.78 s in a 7 s profile | 0.62 s in a 10 s profile |

None of these is visible in the times. Alternately: 14.6, 15.6 and 10.3 s without them; 11.4, 13.9 and 19.9 s with the log changes; 12.0,
12.7 and 17.7 s with the decoder too. Fetched batches also use pooled memory now, which was not measured by itself.

The first partial decoder had a bug that no test caught: a replay proves a committee change from all block hashes of its
batch. Such batches are now decoded whole.

## Prefetch

A restart spent 40% of its profile in Pebble's `Get`. A restored store has disjoint tables, but a running one has up to 40
sublevels, and a lookup searches each. A scan merges them once.

| Restart | Seconds | `Get` | Scan |
|---|---|---|---|
| Lookups | 26.0, 23.6, 19.2 | 40% | |
| Scan, with pages up to twice the heads' bytes | 20.5, 20.2, 12.3 | 10% | 5% |

Most remaining lookups were pages, so their limit is now 4 times the heads; that step was not timed. Loading whole chains in
advance was rejected: by our estimate it loses when fewer than 60% of them are needed.

## What did not help

| Option | Result |
|---|---|
| `gc_percent` 100, to touch less new memory | Peak 1.1 GB instead of 2.0 GB. A wipe took 15.0, 13.7, 16.9 s against 18.5, 13.5, 19.6 s, but a restart 17.4, 23.5, 22.6 s against 13.9, 19.0, 21.7 s. |
| No huge pages | 12.6, 13.4, 17.2 s against the same wipes: faster each time, but within the noise. On separate machines it was slower. |
| Savepoints every 2 s instead of 5 s (estimated) | The pivot is 1.5 s newer, which is 6% of the replay. Every node would rewrite its manifests and flush 2.5 times as often. Not tried. |

## On separate machines

Seven validators on VMs of 4 cores with the full workload: 250,000 chains, 2 GB and 30,000 payments/s. One validator was wiped ten
times in a row, with the rows alternating. The run was cut off there, so it has no audit and no latency figures.

| Tuning | Seconds | Peak memory, GB |
|---|---|---|
| **Defaults** | 17.8, 17.3, 21.3 | 2.4 to 3.6 |
| `gc_percent` 70 instead of 200, and 12 download slots | 21.0, 15.4, 21.1 | 1.4 to 2.0 |
| The same without huge pages | 24.4, 21.8 | 1.5 to 1.7 |
| The same with huge pages and 2 restore slots | 19.9, 22.0 | 1.5 to 1.8 |

With 40 validators, verifying live certificates was 6% of a joiner's profile. A partition that is still restoring now
verifies one per 250 ms, or one in seven. We estimate the gain at 3 to 4%, and have not timed it.

Two more designs were rejected on estimates. Downloading the records of all partitions before any pivot saves 5 of 65
CPU-seconds, but only heads name the records, and downloading those twice costs 3. Skipping state hashes between checkpoints
saves under 5% of the profile, and would let a node vote on a state that it has not compared.

## What remains

Execution is half of a wipe's profile and two thirds of a restart's. A restart executes about 20 s of load: half of a 30 s tail,
the savepoint's age and the downtime (estimated). Reaching 5 s needs a replay that does not copy and hash each
intermediate state, or a shorter checkpoint interval. [replay-by-chain.md](replay-by-chain.md) builds the first. It replaces the partial decoder
and the prefetch of heads.
