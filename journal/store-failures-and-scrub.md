# Engine failures, crash order and the scrub

## A failed compaction

The error handler parked under `DB.mu`, which a read takes when it releases its version. A test showed a `Get` still blocked after 5 s.
A handler that returns lets Pebble retry in a busy loop. My first plan was a compaction concurrency of 0 after a failure, but
Pebble divides by that value, and its statistics collector has a second retry loop. Both loops read files without the lock,
so a failed engine now delays each file read by 250 ms and then fails it. `Fatalf` ends its goroutine, which runs the deferred unlocks.

## Crash order

A property test found that an ingested table survives a crash that loses an earlier write. Either the contract could be weakened,
and every caller checked against it, or `Ingest` could sync first. It now syncs, but only if a write is unsynced.

Measured with `BenchmarkRestore`, 1 GB and 250,000 chains, alternately on a busy 32-core machine. The second binary also had other changes.

| | Seconds | CPU seconds |
|---|---|---|
| Before | 2.89, 2.92, 3.85, 2.35, 2.45, 2.41, 2.40 | 10.3, 12.2, 11.1, 10.7, 11.2, 11.2, 10.6 |
| After | 2.41, 5.84, 2.75, 2.34, 2.42, 2.29, 2.44 | 12.0, 12.1, 12.2, 11.6, 11.9, 10.8, 11.4 |

The median time is unchanged. The median CPU time is 7% higher, with overlapping ranges.

## Scrub

| Option | Result (by reasoning) |
|---|---|
| Iterate over the keys | Verifies cached blocks instead of the disk, evicts useful ones, and skips filter blocks. |
| Walk a savepoint and check its hashes | Would also find missing keys, but reads at random through the same caches, and does not cover the history index. |
| Verify each live table with direct I/O (chosen) | Sequential, and covers every block. It does not cover Pebble's manifest, which each start reads. |

A failure must repeat on a table that is still live, because a repair downloads the whole store. At 4 MiB/s a 2 GB store takes
an estimated 8 minutes. The first test took 52 s (measured) with one block of 1.3 MB, and 1 s with blocks of 4 KiB, probably because
Pebble searches a corrupt block for the flipped bit.

Checksums cannot show a key that was deleted wrongly, or a value that was wrong when it was written. So each pass now also walks the latest savepoint, at the same rate,
which doubles its length (estimated). A failure there refuses one chain, whose repair fetches only that chain. A wrong manifest page is only logged; the next start restores the partition.

## The log queue

Only fetched batches respected the limit of the write queue. With a hung write and a limit of 4 KiB, live batches queued 211 KB in
20 virtual seconds (measured). Both sources now share the limit, and the fetcher recovers what was dropped.
