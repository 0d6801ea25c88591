# Filling a joiner's link, and sparing slow joiners

## Question

On 40 machines one joiner took 9.5 to 10.3 s, and its host waited for a quarter to a third of that. Do the request window, the number of sources or their pacing hold it back?
Which joiners of 13 or 30 are last, and what do they spend their time on? The sources' load and the joiners' uploads exist only with the full committee, so this needs the 40 machines.

## Method

Two sets of 40 VMs of 4 cores (50 core-hours), with the usual workload at 30,000 payments/s, unaudited. A temporary build logged each response, and the host's counters every 100 ms,
and changed one setting at each wipe. Each figure is one measured run unless it says otherwise. I lost the traces of the first set's single joiner, which exceeded the limit of the copy.

## The settings do not matter, and the host does

| First set, 896094bf, one joiner | Seconds | CPU-seconds |
|---|---|---|
| Defaults | 7.7 | 11.2 |
| 6 sources instead of 39; the same with reads of 256 KiB | 8.4; 8.1 | 12.1; 11.7 |
| 12 sources, a first window of 8 MiB and socket buffers of 4 MiB | 7.7 | 11.1 |
| Reads of 256 KiB and those buffers | 8.1 | 11.8 |
| 64 download slots and 6 restore slots | 8.1 | 11.7 |
| 10 download slots, while 39% of the host's time was stolen | 17.7 | 20.2 |
| A standby that is 0.3 s behind: alone; with 64 download slots; with 6 restore slots | 10.2; 8.7; 8.9 | 14.2; 12.7; 13.0 |

The same commit took 11.1 to 11.7 s and 21 to 23 CPU-seconds on the second set, whose joiner had a slow processor. **My guess that requests or pacing were the limit was wrong** on both.

| Second set, 896094bf, one joiner, three runs | |
|---|---|
| **Took** | **11.3, 11.7, 11.1 s** |
| Limit: 2.87 GB at 390 MB/s | 7.4 s |
| First response; last byte | 0.20 to 0.23 s; 10.0 to 10.3 s |
| The last partition's tail is replayed | 0.4 to 1.0 s later |
| While downloading, of about 41 core-seconds: the node; the network outside it; other guests; disk; idle | 19; 12; 2; 1.4; 6 |
| Bytes: records; outcomes; rows; batches | 2,033; 515; 42; 265 MB |

The 0.7 s until "peers answered" is not on the critical path: it is the fence of the partitions that wait for a restore slot.

## Changes

| Change | Its own gain |
|---|---|
| **A clock race no longer ends the standby.** A partition read the time, another recorded a response, and the meter took the difference for a clock that was set back. | It hit 5 of 7 traced rejoins. Three of those with the changes below took 12.1 to 13.6 s and 24 to 26 CPU-seconds, and the one without it 10.8 s and 21. The fix itself has only a unit test. |
| Joiners ask the other nodes more if those are many | Median of 13: 10.1 → 8.9 s (below) |
| Joiners spare one that is 300 ms behind | The 27th of 30: 13.4 → 12.2 and 11.5 s (below) |
| Outcomes are sent without their constant fields, with short timestamps and predicted stream positions | 83 to 100 MB of 2,870. Generated past outcomes shrink by 14%, and those of payments by 21%. Unpacking took 0.44 CPU-seconds in place of a copy, and packing 0.27 on a joiner of 30. |
| A piece has 256 outcome segments instead of 64 | A quarter of the requests for outcomes. No gain in time was visible. |
| Outcomes get every third request | Not measured on separate machines. Before it, up to 23 of the 24 slots waited for their one writer, and the rate fell by a fifth meanwhile. |
| The search ends when two thirds of the peers hold the newest pivot | It takes 10 to 70 ms instead of 50 to 120. Only the first is on the critical path. |
| An archive verifies fetched votes in groups | Estimated 2 to 3 CPU-seconds with 40 validators, from [the cost of a certificate](version-4-joiner-cost.md#changes) |

**Together, the four changes for one joiner showed no gain on the second set:** 10.8 s in the run whose standby lasted, against 11.1 to 11.7 s. They had 60 MB more outcomes to fetch.

| Second set, 13 joiners: open requests at the other nodes | Half / 11th / 12th / last ready, s | Joiners sent, GB | Settlement p99, ms |
|---|---|---|---|
| 1, and none is spared | 9.6 / 10.8 / 12.1 / 12.8 | 19.9 | 323 |
| 1 | 10.1 / 10.6 / 12.0 / 12.2 | 18.8 | 373 |
| 3 | 9.2 / 10.6 / 10.7 / 12.8 | 13.7 | 646 |
| **8** | 8.9 / 9.3 / 10.7 / 12.9 | 10.6 | 387 |

The rule gives 8 for 13 joiners of 40, and 1 for 30.

| Second set, 30 joiners | Half / 27th / last ready, s | The slowest three sent, MB/s |
|---|---|---|
| None is spared | 10.8 / 13.4 / 18.4 | 52 to 78 |
| **Those behind are spared**, two runs | 10.6 / 12.2 / 17.6; 10.6 / 11.5 / 17.0 | 19 to 52 |

The fastest joiners then send over 220 MB/s, and have their state after 8.1 s.

## A wiped archive

Four validators and two archives on one loaded machine, with 250,000 chains, 300 MB of records and 4,000 payments/s. The archive was ready after 1.5, 1.7 and 1.7 s, and a validator after 1.7, 1.7 and 1.8 s.
That is `cairn bench rejoin --archives 2 --genesis-replay --checkpoint-interval 10s`, built with `replica.max_archive_lag_batches` at 400. I first took that option's own 10 to 20 s for a gap, but it forces the replay from genesis.

## What failed

- **Decoding a tail on several cores** (8ce1c224, reverted). On a loaded machine the median tail took 0.27 s instead of 0.14, in three alternating pairs: each group of 16 bodies waited for its slowest helper. A joiner's cores are busy at that moment too.
- **A shorter lag of the standby**, above. With 1 s it took 10.8 and 13.6 s. The clock race confounds both series.
- **The early end of the search in versions 1 to 3.** It shifted a slow-link test past its limit, so their frozen download waits as before.
- **The first packer** took 62 and 105 ns per outcome, about what the bytes cost. Whole-word copies halved both.

## A review

One faulty source could make a joiner buffer a continued outcome piece of 2 GiB or more before its hash was checked, and the larger pieces had quadrupled that. Such a piece now [counts as missing](../docs/internals/rejoin.md#faulty-sources).
The review also measured that packing gains nothing with random 64-bit chain IDs, whose fields exceed a word. That is open.

## The audited runs

Measured at f0ff56b6 on three other sets of 40 VMs, in the same order in each cell. Every run passed its audit. Hosts differ by more than the changes gain, so **these do not show the changes' gain by themselves**:
the best second of one joiner's link had 458 to 530 MB/s, against 340 to 400 on [the earlier sets](version-4-hard-cases.md#the-third-answer).

| | One joiner | Thirteen | Thirty |
|---|---|---|---|
| **Took, s** | **7.4, 6.5, 7.0** | **11.0, 14.7, 10.8** | **18.3, 22.3, 13.6** |
| Limit: the download at a joiner's best second | 5.4, 4.7, 5.1 | 5.7, 5.6, 5.6 | 6.2, 6.2, 6.6 |
| Plain copy | 7.0, 5.1, 5.6 | | |
| State stored: half / 90% / all | 7.2, 6.1, 6.6 | 8.8 / 10.2 / 10.5; 9.2 / 11.0 / 13.8; 8.5 / 9.2 / 10.4 | 9.6 / 13.3 / 16.3; 10.5 / 11.7 / 20.2; 10.0 / 10.4 / 12.4 |
| Ready: half / 90% | | 9.2 / 10.9; 9.6 / 11.7; 8.9 / 9.6 | 11.0 / 15.0; 10.9 / 12.1; 10.5 / 10.7 |
| Backlog drained, s | | | 18.3, 22.4, 15.2 |
| The joiner's CPU-seconds | 12.5, 10.1, 11.0 | | |
| Settlement p99, ms | 156, 148, 159 | 422, 384, **2,598** | |
| Joiners while downloading, %: computing | 42, 37, 37 | 40, 40, 42 | 38, 40, 39 |
| Network and other processes | 36, 36, 38 | 34, 33, 37 | 35, 34, 36 |
| Disk; other guests | 2 to 3; 1 to 3 | 2; 8 to 11 | 2; 9 to 11 |
| Waiting | 18, 23, 20 | 14, 14, 12 | 14, 13, 13 |
| Received; sent, MB/s | 386, 452, 430 | 298, 281, 305; 79 to 86 | 256, 238, 252; 127 to 145 |

A restart took 1.4, 1.2 and 1.4 s. No standby of a single joiner ended early. Of the twelve last joiners of 13 and 30, nine were slower machines, and three had more work.

**The run with a p99 of 2.6 s is not valid.** From the first second, its batches waited for one member of the bare quorum, which also led and used 2.2 cores where the mean used 1.4.
Pacing held what it sent to 30 MB/s, a third of the mean. So serving was a small part of its load, but I cannot exclude that the additional requests contributed. [A slow leader hands over late](capacity.md). The p99 of the other two runs is above the earlier sets' 272 to 398 ms on average.

## What stands in the way

- **The sum of the CPU time.** The network outside the process takes 10 to 13 core-seconds of each joiner, and the node 11 to 21, by the host. With 4 cores and an eighth of their time idle, 8 s and 12 CPU-seconds need a fast host.
  Of the node's share, TLS and sockets are 16%, hashing 11%, extents 11%, outcomes 10%, the tail 9%, votes above the pivot 5% and rows 6%.
- **The plain copy omits the 265 MB of batches**, so a rejoin at its rate is a tenth slower, before the tail's replay.
- **0.2 to 1 s follow the last byte.** Only a replay before the records have arrived would hide that. It must then undo the chains that turn out to be refused.
- **The last joiners of 13 and 30 are slower hosts**, which receive 180 to 230 MB/s even without uploads. With 30, the others all become ready together at 10.3 to 11 s, because [no partition votes](../docs/known-issues.md#halts-and-stalls) until enough validators have restored all of theirs.
- **A source costs more than 1.5 CPU-seconds per GB.** Joiners that served took 1.5 on the first set and 2.0 on the second, of which packing is 0.25. TLS is 0.6, the store's lookup of each page 0.25, and reads with checksums 0.4.
