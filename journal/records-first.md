# What a joiner of version 4 does before it is ready

## Question

On 40 machines at bf016186, one validator rejoined in 11.3 and 9.65 s beside plain copies of 7.3 and 6.5 s, in 20.6 and 18.7 CPU-seconds. A restart
took 2.9 s and 8.4 CPU-seconds. What can wait until the node is ready, and what can overlap the download?

## Decisions

| Change | Its own gain |
|---|---|
| The votes of the tail, and of the stored log at a restart, are verified after the node is ready. A read of such a batch verifies its votes first. | 1.9 s of the joiner's CPU time and 1.6 s of a restart's, by the profiles of those runs. Four validators cannot show it. |
| The outcome index is built while its pieces arrive, and reads only the key and the length of each outcome. | 89–98 → 70–76 ns per outcome (measured, `BenchmarkLoad`, busy machine). Only the last piece is left after the last byte. |
| A lone joiner stores the records of all partitions first, and then restores later pivots. | The first three changes together: see below. Four validators have few votes, so this one is probably most of it. |
| The log fetches the tail during that first pass. | Estimated 1.4 to 1.8 s. On 40 machines a partition waited that long for its tail, which shares the link with about 25 snapshot requests. |
| All partitions download their final pivots at once. | Not measured by itself. A restore slot lasts through the replay, which left the link idle. |
| All partitions load their savepoints at once at a restart. | Estimated 0.5 s. On 40 machines two of six waited 0.9 s for a compute slot, and then competed with the votes of the others. |

Measured on an idle machine: 4 validators, 2 GB, 30,000 payments/s, sources limited to 180 MB/s in all, unaudited, three pairs of simultaneous runs.

| | 86622a55 | 94c7d43d |
|---|---|---|
| Rejoin, s | 15.09, 15.18, 15.38 | 15.02, 15.18, 15.22 |
| CPU time, s | 19.8, 19.5, 19.7 | 14.8, 14.4, 15.2 |
| Last byte to ready, s | 0.6 to 0.8 | 0.4 |
| Peak memory, MB | 1,755 to 1,978 | 1,520 to 1,619 |
| Downloaded, MB | 2,513 to 2,561 | 2,558 to 2,601 |

On 40 machines at 31fa3ffe, before the last two changes, unaudited:

| | Rejoin, s | Plain copy, s |
|---|---|---|
| Two passes, in 16.8 and 17.9 CPU-seconds | 9.55, 9.68 | 7.55, 6.77 |
| One pass | 11.23, 9.68 | 6.98, 6.11 |
| Restart, in 8.2 CPU-seconds | 3.03 | |
| 13 joiners: 90% of them, with a p99 of 395 ms | 10.3 | |

A joiner that expects four cores and gets two took 6.4, 6.6 and 8.1 s (51fc64b8, four validators, 30,000 payments/s, one unaudited run). It was ready 0.8 s after
its last byte, and 1.9 s in the third wipe. In that one the whole network stalled for 1.5 s, probably because another network wrote to the same disk.

In the first table, the limited sources set the time. Two passes do not pay for a short download: with 600 MB they took 6.5 CPU-seconds instead of 6.2 (one run each),
because the rows are fetched and decoded twice. Hence the thresholds of 1 GiB and 1 KB of records per chain. With many joiners, one pass lets each serve the others sooner.

## What the download consists of

Estimated for 2.6 GB: 2.05 GB of record pages, 0.5 GB of outcomes (56 bytes for each payment of five minutes), and 40 MB of rows.

## Rejected

- **Compressing the outcomes.** 40 of their 56 bytes are an ID and a digest. It would save about 3% of the download.
- **A shorter tail.** More frequent checkpoints cost every validator CPU time at all times.
- **Fetching the outcomes in the first pass too.** The second pass needs about 5 CPU-seconds, and their download is what the link does meanwhile.
- **Starting the final pivots during the last prefetch.** Six wipes each, on two cores and at 384 MB/s, took 9.08 s on average with it and 9.15 s without.
- **Not voting in partitions that are ready.** A joiner already skips the votes that no quorum needs. Its cost was to follow and execute.

## Wrong guesses

- Prefetching the index's slots was to bring an outcome to 25 ns. It changed nothing measurable.
- The first version of two passes fetched no batch in the first. One machine did not show that the tail is slow to fetch on a full link.
- A read of a batch from before the trust root required an intact log, which the deferred check delayed. A process test found it.

## What remains

A joiner's 16.4 sampled CPU-seconds at bf016186 included 2.3 of TLS, 1.9 of hashing and 2.0 of replay, which is about 4 us per payment.
A source spends about 1.7 CPU-seconds per GB on a busy machine (one profile): 0.4 to read, 0.3 to encrypt, 0.3 to send, 0.25 to copy and 0.2 to look up pages.
About a quarter of a replay is two cache misses for each sender with records, which show that it has no hold and no pending recovery.
No single item of a source is worth a change, so the target of 1.5 is not met.
