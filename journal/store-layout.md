# Store layout and restore path

A restore must write 2 GB at the disk's speed, and leave no compaction work for the time when the node catches up.
All figures are measured on a shared, overloaded machine, with
`GOGC=30 go test ./internal/storage -run '^$' -bench 'Layout|Restore' -benchtime 1x`.

## Pages or flat entries

Two million entries of 40 bytes, as 1 KB pages or as one key each, on a file system in memory. Values are random bytes,
so neither side pays for hashing.

| | Pages | Flat entries |
|---|---|---|
| Restore, CPU ms | 563, 708, 596 | 4,006, 3,452, 3,501 |
| Restore, MB written | 84 | 153 |
| 200,000 scattered updates, CPU ms | 2,840, 2,944, 2,647 | 1,181, 1,271, 1,224 |
| 200,000 scattered updates, MB written | 188 | 15 |

Pages restore for a sixth of the CPU. Flat entries update for less than half the CPU and a twelfth of the bytes. The
flat side is a lower bound: it overwrites in place, and a real one would need versions to serve an older savepoint, and
would rebuild a trie to prove or verify anything. Rejoin time comes first, and a stored page is also the unit of
transfer and proof, so the store holds pages.

## Table ingestion or batched writes

0.5 GB of heads and 1.5 GB of record pages in 4 MiB chunks from 8 goroutines, on a real disk through the page cache.
CPU and bytes include later compactions.

| | Seconds | CPU s | MB written |
|---|---|---|---|
| **Ingestion** | 3.1, 2.5, 4.1, 4.3 | 5.5, 5.0, 12.3, 9.3 | 2,038 |
| Batches | 20.2, 10.7, 21.2 | 15.1, 14.1, 15.5 | 2,040 |
| Ingestion, Pebble's 4 KiB writes | 3.3 | 12.8 | 2,037 |
| The same, with overlapping chunks of heads | 3.0 | 18.7 | 2,566 |
| Batches, 4 KiB writes | 12.4 | 22.5 | 2,039 |
| The same, with a write-ahead log | 13.2 | 24.9 | 4,062 |

The last four rows are one run each, with the default `GOGC`.

Wrong guess: batches would lose by write amplification. Sorted batches write no more than ingestion does. They lose on
time, probably because everything is copied through one memtable and flushed by one goroutine. Chunks with overlapping
key ranges cost a quarter more bytes, which is why state sync requests items in key order. Record pages have since moved
to direct I/O, as have the logs, because buffered writes cost 4 to 6 ms of CPU per MB on virtual machines and delayed
log fsyncs (taken from the message of commit c2b10d8).

## Extents outside Pebble

Bulk data could go into plain files, a subtree's pages in order. A profile bounds the gain: ingesting 2 GB took 3.2 s of CPU
time (measured, `go test ./internal/replica/statesync -run '^$' -bench 'Restore/chains=250000'`).

| Part | CPU s | With extents (estimated) |
|---|---|---|
| Kernel writes and fsyncs | 0.9 | stays |
| Creating one file per chunk | 0.7 | gone |
| Pebble's ingestion: reading the table back, linking it, the manifest | 0.7 | a smaller index update |
| Two copies, checksums and the table's index | 0.9 | one copy and the checksum |

That is about 1.5 s of a joiner's 48 s, for a second format with its own garbage collection, scrub and migration. It was not built.

Two cheaper changes were measured with `-state-bytes 1000000000`, alternately, at a load average of 30 to 80. The figures
are CPU seconds of the source and the joiner together.

| | CPU s | Kept |
|---|---|---|
| Blocks of 4 KiB | 9.7, 7.5, 7.5 | |
| **Blocks of 60 KiB for ingested record pages** | 7.8, 6.7, 6.0 | yes |
| Also no sync of earlier writes before an ingestion | 8.3, 6.8, 10.0 | no: it gained nothing, and loses the order of writes in a crash |

The larger blocks cost an uncached read of one record page 60 KiB instead of 6 (not measured). A payment reads none.

Extents were [built later](joiner-cost.md), and replace those larger blocks.
