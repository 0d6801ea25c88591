# The cost of a joiner and of its sources

**Problem.** On 40 VMs a joiner of 4 cores took 13 s, 30 CPU-seconds and 3.7 GB for 2.6 GB of state, and a restart 5 to 6.4 s (taken from the previous report).

**Result.** The peak memory and the page faults fell. **The other changes together save about a tenth of the CPU time, and the additional collections spend part of it.**
Where the first touch of memory is cheap, no gain in time is shown.

All figures are **measured** unless marked. "Half scale" is 4 validators, 125,000 chains, 1 GB of records, 15,000 payments/s, aged 15 minutes, and a joiner on 2 cores
of a machine with a load average of 20 to 160. Its elapsed times followed the sources, so they are omitted. Its CPU times are from `perf`, which includes the kernel.

## The profile against the hardware

One profile of 240f8b6 at half scale (1.3 GB), in ms. The floors are **estimated** from the rates in the last column.

| Part | Profile | Floor | From |
|---|---|---|---|
| Socket and TLS | 820 | 600 | AES-GCM at 3.2 GB/s, and two copies |
| Verifying | 1,620 | 800 | Two interleaved SHA-256 at 2.3 GB/s, and 2 us per head |
| Storing | 940 | 250 | Direct writes, and one checksum |
| Fetching, indexing and replaying the tails | 1,940 | 1,000 | 3 us per uncovered payment, and hashing the bodies |
| Batches after the pivots | 1,800 | 900 | 9 us per payment |
| Page faults | 1,030, and 130 to 4,250 in other runs | a third | Only the live heap |
| Planning, opening, collecting, scheduling | 1,500 | 500 | |

The floor is about 4.4 s against 9.7. No function had more than 15%.

## Each change by itself

Half scale, three alternating rounds of binaries that each add one change. The figures are ms of the part that the change concerns.

| Change | Part | Before | After |
|---|---|---|---|
| Leaves hashed in pairs (1.31 to 2.26 GB/s), and not decoded | Verifying | 2,120, 2,084, 2,172 | 1,428, 1,596, 1,572 |
| [Extents](../docs/internals/storage.md#extents), one file per import | Storing | 1,592, 1,924, 1,996 | 1,192, 1,584, 1,800 |
| Direct I/O for imported heads and cold channels | Storing | 1,192, 1,584, 1,800 | 1,344, 1,580, 1,392 |
| Slots of heads built outside the loop | Opening | 240, 264, 232 | 108, 136, 120 |
| Prefetched effects of a tail | Indexing and replaying | 2,044, 1,948, 2,172 | 1,500, 1,600, 1,668 |
| Several imports per extent (not alternating) | `recently_deleted` in ext4 | 239 | about 420, 130, 130 |

Direct I/O shows no gain here. It stays because it touches 0.5 GB less page cache (estimated), which cost 4 to 6 ms per MB [on the VMs](direct-io.md).
Appending leaves 48 extents instead of about 250; other processes deleted files meanwhile, so its gain is not shown either.
Recovering the logs concurrently cut the time until the first savepoint opens from 420, 360 and 350 ms to 220, 250 and 230, in the first series below.

Skipping the decoding of a leaf is sound: its hash is certified, so it is the page that a quorum has, and its reader still decodes it.

## The heap

A rejoin allocates about three times its live heap, so with `GCPercent` 200 it touched all of that. The headroom is now bounded until the node has caught up.
It then grows, so **a node's steady memory is unchanged**.

Full scale on an idle machine: 4 validators, 250,000 chains, 2 GB of records, 30,000 payments/s, 15 minutes of past load, and a joiner on 4 cores. Each run has a new network and no audit.
The versions alternate, and differ by all changes of this entry. That machine keeps the memory that it has touched, so only the first runs of a series paid for first touches.

| Version | Wipe, s | CPU-seconds | Peak, GB | Restart, s | CPU-seconds |
|---|---|---|---|---|---|
| 8c8c0af | 11.7, 5.6, 5.9 | 40.2, 19.1, 20.2 | 3.4, 3.2, 3.2 | 4.8, 3.8, 3.6 | 16.8, 13.2, 12.5 |
| Headroom of 320 MiB | 6.1, 6.3, 5.6 | 20.0, 21.3, 18.8 | 1.6, 1.7, 1.6 | 5.0, 4.9, 4.8 | 18.2, 17.8, 17.4 |
| Second series: 8c8c0af | 9.4, 6.1, 6.2 | 33.2, 20.5, 20.7 | 3.3, 3.1, 2.9 | 3.8, 4.5, 4.0 | 13.2, 16.4, 13.7 |
| **Headroom of 896 MiB** | 7.0, 5.7, 8.7 | 24.4, 18.8, 26.2 | 2.1, 2.2, 2.4 | 5.0, 4.3, 5.6 | 17.7, 15.3, 19.4 |

In the last run of the last row, the machine's CPUs waited 84 s for its host, against at most 11 s in the others.
Either bound made a restart slower, so it now applies only after a restore. The restart was not timed again.

Without load, 250,000 chains with 1 GB of records peaked at 738 MB, and with 7 GB at 809 MB (one run each). Under a `memory_limit` of 268 MB, with 31,250 aged chains
and 3,750 payments/s, five wipes peaked at 236 to 249 MB. A sixth, probably beside a compiler on the same cores, took 14 s and 276 MB. With cgo three took 256 to 263 MB.
8c8c0af took 245 MB, so a reported peak of 319 MB was not reproduced.

**The wrong guess** was that marking is cheap, from a profile in which it was 1%. With a small headroom the collector marks most of the time, and its write barriers
and cache misses slow everything else. At half scale, 192 MiB raised the collector's part from 430 to 1,420 ms, and lowered the mean of the faults from 2,010 to 860.

## Serving

Three sources with different binaries served the same joiner three times. The figures are ms per GB to read and encode chunks. TLS and the socket took another 1,700 to 2,250 on each, with their other traffic.

| Source | ms per GB |
|---|---|
| Tables | 2,091, 3,057, 2,616 |
| Extents | 1,749, 2,035, 2,228 |
| Extents, and reused response buffers | 2,240, 1,601, 1,824 |

Reading the extents is a sixth of what remains. Seven tenths are Pebble's seeks, for heads, other pages and locators.

## What lost, or was not built

| Option | Result |
|---|---|
| Blocks of 28 KiB for ingested heads (7998af3, removed by 50a8d56) | Loading took 3.4, 2.3 and 3.7 times as long as indexing, against 3.0 and 2.8. Serving was no cheaper in one run. |
| Writing a response to its extent without the copy into an aligned buffer | The copy is 60 to 80 ms per GB, under 1% of a rejoin. A second, of one entry at a time, was added after these measurements, because `vfs.File.Write` may modify its argument. Entries would lose their checksums and keys. |
| Replay by chain above the pivot | **Estimated** 6% of a wipe and 11% of a restart, for a second path through checkpoints, saves and stopped chains. |
