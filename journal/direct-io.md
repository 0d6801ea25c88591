# Direct I/O for logs and restored record pages

**Problem.** The first run on 4 VMs of 4 cores certified 4 batches per second in each partition instead of 25, and a
2 GB rejoin took 51 s with the joiner's CPU 88% idle. The profile showed 0.19 cores in `write` for 50 MB/s (measured).

**Wrong guess.** I expected a 200 MB/s disk. The disk was ten times faster than that. The cost was the page cache:
these VMs get each page of memory from their host on first touch.

**Measurement.** A standalone program on two such VMs: 8 files get a 24 KB write and an `fdatasync` every 10 ms, while
bulk writers create 4 MB files. Each row ran 3 s on each VM.

| Log writes | Bulk writes | fsync p50, ms | Bulk MB/s | Cores |
|---|---|---|---|---|
| appended | none | 2.8, 7.1 | | 0.37, 0.41 |
| into prewritten space | none | 1.1, 1.9 | | 0.23, 0.32 |
| into prewritten space, direct | none | 1.1, 1.9 | | 0.16, 0.26 |
| appended | 1 buffered | 3.1, 8.5 | 167, 137 | 1.17, 1.01 |
| appended | 8 buffered | 16.9, 18.1 | 731, 634 | 2.92, 2.80 |
| appended | 4 direct | 9.4, 10.4 | 1,585, 1,403 | 0.56, 0.50 |
| prewritten, direct | 4 direct | 2.7, 2.7 | 2,062, 2,042 | 0.57, 0.56 |

Touching 1 GB of new memory took 0.7 s with small pages and 2.1 s with huge pages.

**Choice.** Logs and ingested record pages use `O_DIRECT` where the file system has it. A log extends its file by up to
1 MiB of zeros, so most fsyncs change no metadata. That doubles the log's written bytes; recycling segments would not,
but needs a generation number in every record. Flushed tables and ingested heads stay buffered, because a replay reads them at once.

**Gain.** The next run rejoined in 17 s. It also had half the load and a faster snapshot server, so this change's own
gain is known only from the table.
