# Recent and cold channels

## Problem

[Tuning the store](many-channels.md) left a network with two hours of channels unable to hold 30,000 payments/s. A payment changed two counters and saved 1.4 KB.
A replay read two pages per payment, and the heap held gigabytes of pages that were rarely used.

Figures are **measured** unless marked. The network has 4 validators, each pinned to 4 cores, and 85 million channels.

## Design

A chain with N channels changes r of them between checkpoints. If it moves its recent map at size D, it writes D/2 + Nr/D entries per checkpoint, which is least at
D = sqrt(2Nr). Here N/r is 100 to 200 for users and merchants alike, so D is about N/8 (**estimated**; no other ratio was tried).

- **A recent entry holds only the fields that changed.** With whole channels, executing a block would always need the cold page. With fields, a certified block has everything that
  the next state hash needs, so a replay reads no cold page. Voters and archives still check each sequence.
- **Only checkpoints move channels.** A replayed tail has no checkpoint of its chain, so it never moves any.
- **The limit varies with the chain's ID.** That spreads the moves in time. It also makes chains with small IDs move often, so the existing fault tests reach this code.

Not built: forgetting a channel once its acks are known to be applied. The state would stop growing with history. But exactly-once delivery would then depend on
expiring proofs, and one stopped chain would keep every other from forgetting.

## Steps

Each row is one run on a machine with a load average of 25 to 45, where everything takes about 1.6 times as long. The shares are from profiles.

| Change | Before | After |
|---|---|---|
| Two maps, with cold pages cached outside the Go heap; 30,000/s | rejoin 49 s, 807,000 payments pending | 31.8 s, 21,000 pending |
| A second level in the store | compaction 14% at 30,000/s | 7.7% at 20,000/s |
| Following certified batches without cold reads, and caching downloaded pages (not measured apart) | 14 s from the last pivot to ready at 30,000/s | 2 s at 20,000/s |
| A loop without `codec.Reader` validates a leaf (removed, because compressed pages do not use it) | 14.6 us per page | 8.5 us |
| Compressed cold pages | store 2,140 MiB; rejoin 15.3 and 15.7 s at 20,000/s | 922 MiB; 10.5 s |
| Runs of 32 entries that a search can skip | 2.3 to 3.8 us per search | 0.33 to 0.55 us |
| Garbage lists no longer add sublevels | 133 sublevels after 11 minutes, and 26% of a cold start's CPU time | under 16 in a unit test; not timed |

We first dismissed compression as a gain for consecutive IDs only. But the default `memory_limit` then cached half of the pages, and cold reads took 29% of the CPU time.
Compressed, they fit. Random 64-bit IDs gain nothing from it (**estimated**).

The sublevels affected every node that had run for minutes. Each savepoint adds a garbage list and deletes an older one, so its table overlapped only the last few. Pebble
compacts by the depth at one key, which stayed low, but a read visits every sublevel. Its metrics report only that depth.

## Result

`test/measurements/channels.sh`, at 20,000 payments/s and a limit of 10 GB, alternately on an idle VM of 32 cores. All six audits passed. Only the runs of cf43207 are `valid`.
It also has a few changes to delivery and the mempool, but not the last row above.

| | 2b834c3 | cf43207 |
|---|---|---|
| Rejoin, s | 23.7, 19.9, 22.5 | 4.7, 4.7, 5.1 |
| Downloaded, MB | 2,040 | 780 |
| Settlement p50, ms | 656, 296, 483 | 88, 88, 91 |
| Worst window's p99, ms | 8,602; 3,789; 6,400 | 205, 242, 235 |
| Joiner's CPU time, s | 71, 61, 65 | 17, 17, 18 |
| Joiner's peak memory, GB | 7.4, 6.8, 7.5 | 2.5, 2.5, 2.7 |

A new network seems not to pay for this. Alternately, on a VM with a busy host, it restarted in 5.9 and 8.0 s at 2b834c3, and in 7.0 and 7.3 s at 29ee7f9. Its
payments per CPU-second in the FastPay comparison were 4 to 5% below the earlier figures, in runs that did not alternate with them.

An independent review found two bugs. An execution in flight put a busy chain's released pages back, and a cached copy hid a corrupt stored page from its repair.

## What is left

- Cached lookups take 9 to 10% of the CPU time, nearly all in cache and TLB misses. A prototype arena with huge pages read a page in 1.2 us instead of `fastcache`'s 2.7,
  but filled four times as slowly. We kept the library.
- A chain keeps its outcomes for 5 minutes, so the live heap grows for that long, to 1.3 GB. At the default 4 GiB, collections then doubled in frequency and marking took 12%.
- The channels still grow with history. Once they exceed the page cache, each miss is a store read.
