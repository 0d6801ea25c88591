# Savepoint files of version 4

All figures are measured CPU time unless marked, on a shared and loaded AMD EPYC with ext4 and direct I/O.

## The problem

A joiner needs each chain as of its checkpoint, for every leased savepoint, and 8 million of them in seconds. The earlier
versions store one Pebble key per checkpoint, and a joiner spends 7.9 us on an idle chain (taken from an earlier profile).
The target was 1 us and 200 bytes. Rewriting all rows every 5 s would write about 250 MB/s (computed).

## Pebble or own files

Both hold the same entries, half of which have one unfinished message. The large workload is 40 savepoints of 83,000
checkpoints, which is one cycle of merges. The small one has 7,000 in each. One run each.

| | Pebble, ingested tables | Own files |
|---|---|---|
| 8 million chains: save and compaction, ns per checkpoint | 3,002 | 221 + 653 |
| Serving, ns per chain | 610 | 108, just before a merge of the base |
| Writing a joiner's chains, ns per chain | 445 | 106 |
| 42,000 chains: save and compaction | 1,642 | 698 + 943 |
| Serving | 1,076 | 1,190, mostly the first use of read buffers |

At the small scale they are equal. At the large one Pebble would take 6 us per payment, which is nearly the whole budget.
Its figures also omit leases, whose snapshots do not survive a restart, and one damaged table stops every chain of the node.
So the rows have their own files. `BenchmarkPebble` keeps the comparison.

## A start and a restore, at 8 million chains

| | First run | After the changes below |
|---|---|---|
| Start from disk, ns per chain; wall time on 4 goroutines | 1,256; 3.1 s | 912; 2.1 s |
| Serve, verify, load and write | 1,264; 3.3 s | 945; 2.4 s |
| Bytes sent per chain; per piece | 128; 1.0 MB | |

The runs differ in load too. In the first, 40% was the first touch of the rows' memory. That costs 2.0 s per GB on this
virtual machine if the host has not backed the memory, and 0.04 s if it has. Hashing was 10%, and decoding 25%.

| Change | Gain by itself |
|---|---|
| Decoding a long uvarint a word at a time | 14 to 18 ns down to 8.5 for each, of which a chain has about ten |
| Prefetching the sorted entries of a save | 419 to 221 ns per checkpoint, on a differently loaded machine |

A checkpoint costs 143 ns at the commit. A record of 2 million messages costs 65 ns per message there, or 130 ms, which
could move to the save if messages were immutable. Merges write 893 bytes per checkpoint, and their profile is flat.

## Decisions

- **Leaves are stored but not sent.** Without them, one wrong snapshot invalidates a piece and nobody can tell which. Sending
  them always would add a quarter to the bytes (computed). So a table holds them in other sectors than the entries, and
  a joiner asks for them only after a failure. Each can also stand in for the other after damage.
- **An unsaved chain is a list entry, not a tombstone.** The first design wrote its leaf into the delta. That hid the older
  snapshot, from which the chain must be replayed.
- **Outcome segments are one immutable file per save.** Appending to a shared file needs a durable length and a repair of its tail.
- **The checkpoint store's record commits a savepoint.** With the files alone, pages and rows had two commit points, and
  garbage collection, recoveries and offline tools would have needed two lists.
- **The first merge that meets damage fails.** The first version merged whatever it could read. A short outage of the device
  would then have turned into a permanent loss at the next save.

## What the tests missed at first

All crash tests passed on their first run, so 20 deliberate bugs were tried, and 10 survived. One could not be found by a
simulated power loss at all, because the simulated file system never keeps an unsynced removal. Its test checks the order
of the calls. Another mattered most: a short record that claims to have parts matches its leaf, and would never complete.
All 20 now fail a test.
