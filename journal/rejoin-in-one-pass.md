# The rejoin of version 4

## The problem

With the earlier download, 30 joiners waited for ten survivors, because a joiner served only finished partitions. Its
rounds idled the link, and a joiner's own pause counted as its sources' response time (all taken from earlier runs).

## What was reused

The pivot search holds most of the rules against faulty peers, and none depends on the snapshot's format. It now drives a
`Transfer`, and the leases, restore slots, window and serving queue are shared as they are. The scheduler is new: making
the old one generic would have changed frozen code that is built around rounds. The price is a second, shorter set of
rules for ranking sources and expiring requests.

## Sharing

Measured in virtual time on 40 nodes, with 2 GB in 6 partitions, scaled by 128. The model has no CPU or disk. Each cell is
the last joiner's time in units of one copy over its link, and the copies that the survivors sent. Means of two or three seeds.

| A joiner asks the survivors beyond its share | 13 joiners | 30 | 30, survivors at a quarter of the rate |
|---|---|---|---|
| No announcements: only finished partitions are served | not run | 1.53; 13.9 | 4.86; 10.6 |
| Whenever it has nothing else to ask for | 1.03; 5.7 | 1.20; 3.3 | 1.96; 4.2 |
| **With one request at a time** | **1.07; 3.7** | **1.19; 2.8** | **1.65; 2.6** |
| The same, and freely while they answer fast | 1.04; 5.1 | 1.21; 3.1 | 1.86; 2.9 |
| While it has fewer than two requests in all | 1.17; 1.7 | 1.23; 1.5 | 1.65; 2.6 |
| Only after 500 ms without an answer from a joiner | 1.28; 1.3 | 1.26; 1.1 | 1.40; 1.7 |

The last row spares the survivors most, and was the plan. But it is slowest with 13 joiners, and a faulty joiner that
serves one unit every 499 ms could hold the others for minutes. The chosen rule never only waits.

An earlier prototype reached 1.05 with 30 joiners. It had one state and no restore slots. Here each joiner works on three of six
partitions at a time, and each partition has a start and a tail; that this is the difference is a guess.

## Real processes

Four validators of 3 cores on one loaded machine, with 250,000 chains, 800 MB of records and 5,000 payments/s. One run
each, without an audit.

| | Version 3 | Version 4 |
|---|---|---|
| Rejoin | 5.6 s | 3.4 s |
| The joiner's CPU time | 10.1 s | 7.9 s |

Without load, a joiner took 3.7 and 3.9 CPU-seconds. By its profile, records cost about 1.9 s per GB: hashing 0.55, extents
0.6 and TLS 0.45. Each chain with records adds 3 us, for its extension and its request item. A source spends about 1.6 s per GB.

Hashing reaches only 1.8 GB/s there, against 5 in cache. Pages of one unit differ in length, and come from memory.

In one process without a transport, version 4 needed 4.3 and 4.7 CPU-seconds per GB for both sides, and version 3 needed 3.6.
That benchmark allocates every response, because only the transport recycles them. It does not show a gain, and the
difference is not explained.

Two further single runs of version 4 on that machine, at a load average near 100:

| Network | Rejoin | The joiner's CPU time; peak memory | Checks |
|---|---|---|---|
| 4 validators, 8 million consecutive chain IDs without records, 2 partitions, 4,000 payments/s | 3.3 s for 529 MB | 8.3 s; 2.4 GB | All balances, and no audit |
| 10 validators of which 7 are wiped, 350 MB, 500 payments/s | 2.3 s | 2.3 s; 0.4 GB | The audit passed. |

Most chains of the first run were still at genesis, where a snapshot has half the usual size.

## Timers

Every timeout runs on one tick of 50 ms. A gap of more than 200 ms between two runs of the download moves all of its start
times forward, so the node's own stall neither expires a request nor enters the median from which timeouts follow.

## What the tests missed at first

Of 14 deliberate bugs, 8 survived the first tests. The test of a paused joiner passed without the rule above, because
second requests to other sources hid the raised timeout. Each of the 8 now fails a test.
