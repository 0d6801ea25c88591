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
