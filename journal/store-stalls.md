# Stalls that the store causes on all nodes at once

## Problem

On 40 machines at 30,000 payments/s, 69652c8 had three latency peaks (measured, one run): the first 6 s of load, with cold
chains; seconds 27 and 28, in which every node wrote 100 MB/s and p99 was 830 ms; and seconds 43 and 44, in which every node
read 50 MB/s. A batch needs 27 of 40 votes, so a slow node costs nothing unless many are slow together. These were.

| Peak | Cause |
|---|---|
| Writes | All nodes take the same savepoints, so level 0 reaches its depth of 8 on all of them in the same second. The compaction then ran at the speed of a core, through the page cache, which costs those machines [4 to 6 ms per MB](direct-io.md). |
| Reads | Each of six logs began its first scrub exactly one minute after the start, with a segment of 16 MiB. |

Wrong guesses: the first savepoints and the write buffer. Savepoints are already offset between partitions, and write about
7 MB each, a ninth of the buffer. `FindCopiedRanges` is not in the profile.

## Options

| Option | Result |
|---|---|
| Pace compactions at a fixed rate | Not built: a network with hours of channels needs several times the rate of a new one. |
| Pace by Pebble's estimated debt | Not built: that includes the whole base level as soon as level 0 has one table. |
| **Pace at 16 MiB/s, doubled for each excess sublevel** | Kept. It needs no setting, and falls behind by at most five savepoints. |
| **Draw the depth (7 to 11) and the first scrub's time per process** | Kept. One node cannot show its gain. |
| **Ingest a savepoint's writes as sorted tables** | Kept. It replaces a batch copy and a flush, and one partition no longer flushes the memtable for another. |
| **One allocation per buffered write** | Kept |
| Recycle log segments instead of writing zeros ahead | Not built. It would save 330 of 1,000 B per payment (estimated), but a stale record has a valid checksum, so it needs a new log format. |

## Result

Measured with `cairn bench voter` on one recorded stream, alternately, on a shared 32-core machine. One further run of
the old build failed before the measured period, because its genesis import was too slow for the recording.

| | Before | After |
|---|---|---|
| Most MB written in one second | 129, 155 | 49, 49, 49 |
| CPU time of log, saves and Pebble, us per payment | 6.1, 5.9 | 5.0, 4.9, 4.7 |
| Of that: writing a savepoint to Pebble | 1.7, 1.7 | 0.9, 0.8, 0.7 |
| Of that: `SaveChains`, which has the allocations | 0.6, 0.4 | 0.6, 0.5, 0.4 |

So the ingestion gained 0.9 us and the single allocation nothing measurable. The log is 1.8 us of what remains, mostly the
kernel's cost for two writes and fsyncs per batch.

## Two faults of the paced compactions

Both needed minutes of load, and our runs had been shorter. All figures are **measured**.

**The store grew without a limit.** Beside 40 validators at 30,000 payments/s, an archive's directory grew from 5.0 to 9.5 GB in 17 minutes, and shrank only when the load paused. We first suspected
its history index. On one machine at 40,000/s a validator's store grew as fast, to 6.3 GB after 8 minutes: level 6 held 1.9 GB of deleted heads after 6 minutes, and level 5 their 1.2 million
tombstones. The rate rose only with the depth of level 0, so it settled where level 0 always had work, and Pebble never compacted level 5. The rate now also
rises with a lower level's size, counting what its tombstones delete. Under the same load, the archive's store then fell from 5.4 to 4.5 GB in a minute, while the unchanged validator's rose from 5.7 to 6.3.

**A restart took up to 12 s to open the store**, and 0.4 s at other times. A goroutine dump showed `pebble.Open` waiting for a paced compaction that it had started itself.
Pacing now begins after the store has opened.

On 40 machines, three restarts took 10.7, 19.9 and 5.8 s before, and 5.2, 6.4 and 6.0 s afterwards, on slower VMs. The stores then stayed between 3.5 and 4.6 GB for 17 minutes, with pauses in the load.
