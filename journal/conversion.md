# Converting a drained partition

## Problem

A network of version 3 must continue in version 4 with every balance, record and answer, and payments may pause for 15 s in all, with 250,000 chains and 2 GB of records.
The formats differ in everything but the record pages. [The manual](../docs/internals/conversion.md) has the rules. Only the options with numbers were built.

## What commits the result

Every savepoint so far had a certificate whose roots verify it. The converted state has none until the next batch.

| Option | Why not, or why |
|---|---|
| Put the converted roots in the last header of version 3 | The leader and then the voters would convert inside one round, for seconds, and a voter with a stopped chain could not compute them. |
| Commit a savepoint with uncertified roots | A second kind of savepoint, which state sync, export, the scrub and recovery would each have to refuse or trust. |
| **Commit nothing, and let the first ordinary save be a delta on the converted rows** | Chosen. The savepoint of version 3 stays the durable one, so a crash only repeats the conversion, and no format is new. |

That also keeps the outcomes, an estimated 0.45 GB at 30,000 payments/s, out of the pause: the first save writes them.

## No derived block

The plan gave each chain a derived checkpoint block at the next height. Such a block is in no batch. Watches, statements and the client's proofs all follow a block's link to
its previous batch, and would have ended at a block that only a replay can reproduce. Version 4's manifest leaf names the state hash beside the block hash, so the leaf
alone authenticates the converted row. Rows therefore keep their position. The cost is that one height of a chain has two state hashes, which the audit has to allow.

My first version gave a chain at height 0 the zero block hash of a genesis of version 4. Reading the watch code showed that a cursor of such a chain names its genesis block,
and would have been refused as one of a discarded history. A snapshot can now have a hash at height 0.

## Placeholders

Version 4 has no placeholders, so dropping them looked right. But a placeholder has blocks, and opening it later would have certified a second block 1 of that chain,
and made a read go backward. They keep their rows, which the executor already treated as not open. It took two changed conditions.

## Outcomes

- **`covered_from`.** Version 3 drops by the ID's time, and version 4 by the batch's. The usual value at the conversion is up to 10 s too early if the retention is little more than the lifetime,
  and a dropped outcome then reads as `EXPIRED`. The bound `T - R - L` prevents that. The property test has such a retention.
- **Timestamps of segments.** A savepoint has an outcome's batch height, but not that batch's time. A lower bound from the IDs would have shortened the retention by a minute.
  All segments get the time of the conversion, so the log is up to twice its usual size for one retention.
- **Credits.** The trace of a credit had three wrong answers across the switch (reasoned, then tested): `CREDITED` for a refund of version 3, which the log lacks; `CREDITED` from
  a stream position compared with a channel's counter on a partition that had not converted yet; and "not sent" for an outcome without targets. A lookup also reported a consumed
  credit of version 3 as in flight. `converted_at` in the certified state and `has_streams` in the answer fix all four. Carrying the refunds over would have meant reading every channel.

## Time

`BenchmarkConversion` at 30,000 payments/s (9 million outcomes), with `GOMAXPROCS=4` on a 32-core machine at a load of 27 to 50, and the store in the page cache. All measured, alternately.

| Heads are read | Mean of two conversions, in three runs |
|---|---|
| With one lookup each | 4.3, 4.7, 5.2 s |
| With one cursor for 256 chains, in key order | 2.3, 2.7, 3.2 s |

I expected the outcomes to dominate. The profile had 47% of the time in Pebble's lookups instead. With the channels of ten minutes of that traffic, the first version took 5.1 s (one run),
since a head holds only the root of the recent channels. Generating those channels took five minutes, so the runs above had none.

The benchmark now has channels to 200 recipients. With them, on a virtual disk at a load of 19, three conversions took 2.3 to 2.4 s from the page cache, and 2.5 to 2.9 s after the
store's files were evicted from it. Each of those read 435 MB, with 88,000 system calls. The disk's host may have cached them. A week's channels were not measured. They add at most 2 KiB to a head, or 0.5 GB.

The live heap peaked at 742 MB (one run of three conversions, with `GOGC=10`), including the resulting state. In a node, the ledger of version 3 is still open then.

All of the benchmark's heads are in one batch, which favors the cursor less than real heads, whose keys a lookup by chain would visit at random (reasoned).
The limit is about 0.5 s (estimated): hashing 0.5 GB of heads once and 0.45 GB of segments twice, and 9 million index insertions at 100 ns, on 4 cores. I stopped at a fifth of the budget.

## Deleting version 3's state

Measured once each, with 2 GB of cold channel pages in one partition, in `/dev/shm`.

| Option | Time | Disk use afterwards |
|---|---|---|
| List and delete 16 MiB of keys in each garbage collection | 122 calls, rising from 0.05 to 3.2 s each | 2,015 MB after 20 s, from 1,977 MB |
| **One write of four range deletions** | 0.2 ms | 1 MB after 1 s |

I built the first, because the engine had no range deletion, and its test counted only keys. Each call scanned the deletions of all earlier ones, and no later write
started a compaction in those ranges. The test now checks the size of the tables.

Two more leftovers came from reading that path. A node that restored version 4 over version 3 also deleted key by key, and the cache of cold channels stayed full until a restart.
On one validator with 100,000 chains and 50 MB of records (one run), 50 s after the upgrade, the store had gone from 181 to 64 MB, that cache from 57 MB to 0, and the live heap from 225 to 150 MB.

## The audit

Its model of version 4 needs owners and subscribers, and the outcomes of the last retention. Neither was in its model of version 3.

| Option for the outcomes | Why not, or why |
|---|---|
| Keep a window during every replay | A digest for each operation of years of history, and about 0.5 GB in each closing (estimated) |
| **Read those batches again at the conversion** | Chosen. It also works from a closing of an earlier release. |

Accounts cannot be recovered that way. A replay from genesis now follows them, but a closing of version 3 keeps its released format, so that `cmp` still compares closings of
two releases. Only the file of an interrupted audit has them. A chain of closings that crosses the upgrade therefore reports `partial` until one starts from genesis.

An audit that starts after the conversion first allowed two state hashes for any block that a client had read before its start. A review showed that this hid wrong answers for ever.
It now finds the last batch of version 3 by a binary search, and reports `partial` if that is pruned.

A channel and a stream can give two messages the same sender, recipient and sequence. So each window of the replay matches the earlier versions' messages before it applies version 4.
