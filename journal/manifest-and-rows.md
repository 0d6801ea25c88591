# The manifest and the rows of version 4

All figures are measured unless marked, on one core of an AMD EPYC (family 26) whose other 31 cores were shared with
builds and tests. Repeated runs differed by up to 40%, so a smaller difference means nothing here.

## The problem

With 8 million chains nearly every payment touches two cold accounts, and each needs a checkpoint. So the manifest takes
two updates per payment, out of a budget of 7 us for execution and saves. It must also stay out of the garbage
collector's way, allow several speculative executions of one height, and let a joiner verify any subtree by itself.

## The tree

Nanoseconds per updated leaf, with uniformly drawn chains. The flat tries are the median of three runs.

| Structure | 42,000 chains, batch of 100 | 1,000 | 8 million, batch of 100 | 1,000 | Bytes per leaf |
|---|---|---|---|---|---|
| `merkle.Map` with the earlier manifest's layout | 2,953 | 1,608 | 6,452 | 6,252 | allocates 440 to 1,050 per update |
| Flat trie, arity 2, buckets of 8 | 815 | 468 | 1,873 | 1,552 | |
| Arity 4, buckets of 4 | 509 | 354 | 1,143 | 1,236 | 75 |
| **Arity 4, buckets of 8** | **469** | **310** | **1,119** | **1,034** | **57** |
| Arity 4, buckets of 16 | 610 | 389 | 1,129 | 1,005 | 49 |
| Arity 8, buckets of 8 | 502 | 346 | 1,452 | 1,188 | |
| Arity 16, buckets of 8 | 566 | 373 | 1,147 | 1,231 | |

Arity 4 hashes 1.5 blocks per bit of the ID, against 2 for arity 2 and 2.5 for 16 (computed). Its branch leaves room in
three blocks for the prefix, which proves absence with compressed paths, and for the children's counts. The counts were
free, and turned out to matter most: they cut the tree into pieces and give each row its slot before its piece arrives.
Among the bucket sizes the times are within the noise, and 8 is between them in memory and proof size.

An update copies the nodes that it changes, and the commit writes them back. Persistent versions would have let a
savepoint keep the whole tree, but need reference counts or a collector. A savepoint needs only the outline, about 50 KB
at 8 million chains (computed), because its files hold the leaves.

| Change | Gain by itself |
|---|---|
| 16-lane hashing | 708 to 408 ns at 42,000 chains, and 2,714 to 1,176 at 8 million. The machine's load also changed between those runs. |
| Pages as slices instead of array pointers | 1,363 and 1,135 to 1,086 and 1,051 ns at 8 million, and nothing elsewhere. Go checks an array pointer for nil by reading its first byte, which missed the cache just before each prefetch. |

At 8 million chains, 32% of an update is hashing, and about 30% waits for memory. The limit is about 320 ns of hashing
(computed: 25 blocks at 13 ns), so an update is at three times the limit. The rest of the profile is flat.

## Hashing

The expectation was that 16 lanes would gain little on this processor, where two interleaved SHA streams already reach
2.3 GB/s. That was wrong. Nanoseconds per message:

| Bytes | `crypto/sha256` | Two-way | 16 lanes | Through `Queue` |
|---|---|---|---|---|
| 50 | 92 | 50 | 16 | 27 |
| 110 | 130 | 69 | 30 | 37 |
| 154 | 166 | 97 | 41 | 53 |
| 8,192 | 4,861 | 3,742 | 1,649 | 3,394 |

The kernel pads in registers with masked loads, and transposes with shuffles, so it hashes slices of any lengths where
they are. An earlier prototype needed padded copies of equal length, and used gathers. A queue of 32 KiB instead of 8
gained 3 ns per short message, and 40% at 8 KiB, where it used to hold one message.

## Rows

| Nanoseconds to find and modify a row, batches of 500 | 42,000 chains | 8 million |
|---|---|---|
| Go map | 40 to 98 | 296 to 376 |
| Sharded open addressing, prefetched | 45 to 65 | 97 to 130 |

The own index gains nothing while everything is cached, and three times at scale. It grows one of 256 shards at a time.
Random inserts cost 0.3 and 1.4 us each, and the slowest 100 in a row took 4 ms on the loaded machine. They also maintain
the order by ID, in runs of 512. Loaded rows are sorted by slot and need no such structure.

Rows, index and tree take 244 bytes per chain, or 1.95 GB for 8 million. They are on the Go heap, where the collector does
not scan them but counts them toward its headroom. Mapping them outside the heap would avoid that, but a row's address
would then outlive its table without any check.
