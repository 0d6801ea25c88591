# Watch streams

## The problem

Every batch woke every `WatchChain` stream, which read its chain again. Each stream also read and hashed a whole batch, twice, for one block.
At 0e0bb7a, four nodes accepted 6,144 of 10,000 streams, and those raised the median settlement at 3,000 payments/s from 25 to 112 ms
(taken from an earlier measurement).

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Who wakes | An index from chain to stream, filled outside the replica's loop. A stream also checks its node once a second. | Pushing blocks to streams: a slow consumer would need a queue, and catching up a second path. |
| Shared reads | A cache of encoded batches with the offset and hash of each block | Decoded batches take about three times that memory (estimated), so a lag of 5 s at 30,000 payments/s would not fit. |
| The cursor of many chains | One for each chain, with the tokens of `WatchChain` | One batch height for all. A client could not verify it, because one chain's block would move the cursor past another's omitted one. It would also need every batch since, and not only those with a block. |

One implementation serves both methods. It walks all chains back together, so a stream reads each batch twice, whatever its number of chains.

## Results

All are measured on four validators, on a shared machine of 32 cores with a load average of 30 to 100. Each row is one run unless it says otherwise,
so differences below about 20% are noise. The parts were not measured separately, but the first row depends only on the index, and the second mostly on the cache.

| Case | Before | After |
|---|---|---|
| 4,000 idle streams at 200 payments/s: median, without and with them | 105 and 379 ms | 27 and 31 ms |
| The same: CPU time per batch and node | 3.0 and 26.1 ms | 2.8 and 3.8 ms |
| 300 streams resume after 5 s at 3,000 payments/s, on a node with one core: median lag after 25 s | 17 s, and growing | 0.1 s |
| 10,000 streams at 3,000 payments/s: accepted; median without and with them | 6,144; 25 and 112 ms (earlier measurement) | 10,000; 26.3 and 28.3 ms |
| The same: 99th percentile; resident memory of a node | | 49 and 69 ms; 691 and 857 MB |
| 100,000 of 250,000 chains on `WatchChains` with `TrustNodes`, at 10,000 payments/s: medians without and with, three times | | 25 and 26, 48 and 59, 50 and 43 ms |
| The same consumer is paused for 5 s | | Current again within about 2 s |
| nginx 1.31 with HTTP/1.0 to the node: delay of three credits | 5 s, and twice over 10 s | Under 0.1 s |

Two cases did not show the old defect at first. With every core available, the old streams also caught up. And nginx 1.31 without any directive
delayed nothing, so the row sets `proxy_http_version 1.0`.

## At 30,000 payments/s, on version 4

Measured like [the reads](pipelined-reads.md#results), for 8 s, three runs each.

| Load | Median settlement, ms | A validator's CPU time per payment, us |
|---|---|---|
| No streams | 20.9, 17.5, 18.6 | 72, 75, 73 |
| `--watched-chains 100000` | 17.2, 18.4, 17.8 | 80, 78, 80 |
| `--watch-streams 10000` | 25.5, 21.4, 19.7 | 100, 97, 96 |

**10,000 single-chain streams raise the median by 15%, and the goal was 10%.** They add 0.7 cores to each node of four cores, and a node lengthens its batch interval as its idle time shrinks.
The 16,000 updates and about 8,000 idle responses per second are one HTTP/2 write each, and the profile has no other large part. Waking a stream at most every 25 ms would save a quarter of the updates' writes (estimated), and was not built.

After an outage of 5 s, both kinds together took 10.9, 11.8 and 12.5 s to be current, although the load ended 4 s after the outage. The hypervisor disturbed two of those runs.
All have one credential, and so one read slot on each node. The next rows are single runs on a busy machine.

| Change | Recovery |
|---|---|
| The cache keeps the blocks of version 4 encoded. Decoded, it held about two seconds of batches (estimated). | 9.9 s |
| Also: a stream keeps the slot for 2 ms, and builds several responses before it writes. Before, a stream of 10,000 chains advanced by one batch for each round of 2,500 others. | 7.4 s |

The three scripts that showed the original defects pass: nginx 1.22 delays no credit, 4,000 idle streams do not raise the median, and 300 resumed streams are current within 5 s (two runs each, before and after these changes).

## Rounds

A profile at 15,000 payments/s (measured, busy machine) gave the streams 6.5 of the nodes' 19.8 s: 2.8 s in the HTTP/2 server's writes and its scan of a connection's streams,
0.7 s in sending, 0.5 s in decoding batches that the node had just executed, 0.4 s in decoding each block twice, 0.3 s each in tokens and in a `select` with a timer.

| Change | Reason |
|---|---|
| The index wakes streams in rounds. Each woken stream delays the next round by 1 ms, up to 100 ms. | Few streams keep their latency. Many share the scheduler's wake-ups, and those of one connection its writes. |
| A stream flushes once per round. | A busy merchant had one write for each batch. |
| The index wakes idle streams too. | No timer and no `select` for each stream |
| A batch is indexed from its decoded form, when it is applied. | A node keeps only four decoded batches, so a later round would read the log. |
| The index of a batch has each block's link. | The way back to the cursor decodes nothing. |

The first four together took the streams' part of that profile from 6.5 to 5.3 s, while the run had a third more updates. The changes were not measured one by one.
Rejected: a longer interval for idle responses, because released clients leave a stream after 3 s of silence; and holding back a connection's writes, which would delay submissions that share it.

Measured on an idle machine of 32 cores, with the command of [the reads](pipelined-reads.md#results) for 8 s, and 20 s with the outage. The hypervisor disturbed the first run without streams.

| Load | Median settlement, ms | A validator's CPU time per payment, us | Median lag of an update, ms | Recovery, s |
|---|---|---|---|---|
| No streams | 25.0, 15.8, 16.1 | 73, 74, 71 | | |
| `--watch-streams 10000` | 17.8, 14.9, 16.2 | 91, 89, 89 | 60, 58, 58 | |
| Also `--watched-chains 100000 --watch-outage 5s` | 16.2, 17.8, 17.2 | 93, 91, 89 | 96, 102, 93 | 3.4, 3.9, 2.3 |

The streams now add 17 us per payment instead of 24. The median of the medians rises by 1% with them, and by 7% with both kinds. The price is their lag, which was about 6 ms.

A second series, at c0f75e83, had medians of 19.9, 16.3 and 15.5 ms without streams. With 10,000 streams they were 22.3, 16.8 and 16.1, which is 12, 3 and 4% more, at 20 us per payment.
With `--watched-chains 100000` they were 17.3, 15.4 and 14.8, at 10 us and a lag of 8 ms.

On a machine with a load average of 45, `idle-watch-streams` failed once in three runs, with medians of 12 and 43 ms. In the next run, the median without streams was itself 44 ms.
On an idle machine it passed three times, with 5 or 6 ms without streams and 6 ms with them. The other two scripts passed three times on the busy one.

## Slow consumers

A consumer must read 32 KiB in 10 s, but a node cut off one that read 64 KiB/s. The kernel accepted 4 MB, and wakes the writer only once a third of that has left. Measured over HTTP/1.1 on loopback:

| Change | Slowest rate tried that survived |
|---|---|
| None | None of 4, 16 and 64 KiB/s |
| `TCP_NOTSENT_LOWAT` of 32 KiB | 16 KiB/s, but not 8. The consumer's own kernel reopens its window only after about 100 KB. |
| Also 60 s for each write of a watch stream | 3.2 KiB/s, the documented minimum, for 100 s |

I first gave every watch stream the 60 s. Unread streams of HTTP/2 then held the budget for responses six times as long, and `TestStreamsThatAreNeverReadAreEnded` timed out.
Their flow control shows each read, so they keep the 10 s. An unread stream of HTTP/1.1 does hold its client's share for 60 s.

## Not done

- Single-chain streams that lag by more than the cache holds read batches by themselves again. `WatchChains` does not depend on the cache.
- Other responses keep the 10 s, so a client of HTTP/1.1 needs about 10 KiB/s for them. A longer wait would let a stalled client hold megabytes of the budget for longer.
