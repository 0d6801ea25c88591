# Choosing and trusting snapshot sources

The first download had a fixed 3 s timeout, suspended a source for 9 s per partition, and took partitions in
ascending order. Scenario tests showed that it was safe but slow or incomplete under ordinary faults.

Unless stated, numbers are measured in virtual time, with 200 MiB/s links and with sizes and rates divided by 128.
That model has no CPU and no disk.

## What failed

| Scenario | First version | Cause | Now (bound that the test asserts) |
|---|---|---|---|
| Sources drop the pivot | 300 of 300 chains refused | A missing item looked like a withheld one | None refused: a response says whether the source holds the pivot |
| One corrupt source, two paused | 11 chains refused | A timeout counted as a failure | None refused |
| All sources restart for 1 s (2.8 s without) | 11.6 s | A refused connection cost the full suspension | Under 4.8 s |
| A silent source and a stopped chain (2.8 s without) | 17.8 s | The refusal waited for the silent source | Under 4.8 s |
| One source at 0.5 Mbit/s (10.7 s without) | 15.5 s | Each partition waited for it separately | Under 12.3 s |
| Joiner's link at 1/40 of the rate | Lost its lease | Every request exceeded the fixed timeout | One pivot, under 25% extra traffic |
| Repair with no peers | Never returned | No request, so no timer | Returns an error |

Reading the code found one more: a peer could reset the lease age by alternating heights. The age is now the
certified time between the leased savepoint and the latest, which needs no state.

Two fixes were wrong at first. Requiring a majority of the sources for a refusal made the paused case worse (87
chains): the stalled download chose again, and the corrupt peer was then its only source. A refusal now also needs
answers from more than a third of all peers. And checking for exhausted sources only on a response still took 5.8 s,
because a queued chunk missed the moment at which its last source went silent.

## Joiners as sources

`BenchmarkMassRestore`: 30 joiners, 10 survivors, 2 GB in 8 partitions, until the last joiner is done.

| Design | Time |
|---|---|
| Survivors only (`ShareRestoredPivots` off) | 30.7 s (mean of 3) |
| Joiners serve finished partitions, in ascending order | 30.6 s (1 run, first version) |
| Joiners serve finished partitions, in a random order per node | 16.8 s (mean of 3) |
| Limit of a joiner's link | about 10 s (estimated) |

Sharing alone gained nothing, because all joiners finished the same partition at the same time. Serving unfinished
partitions could close more of the gap; it was not built.

## Reading for a chunk

A profile of `BenchmarkRestore` (2 GB, 250,000 chains, 4 threads: 8.0 s and 33 CPU-seconds for both ends) showed two large costs: write
calls during table ingestion, and one Pebble `Get` per page at the source. Chunks are sorted by store key, so one iterator can serve a chunk without cloning values.

Measured in real CPU-seconds, alternately, with 500 MB over 250,000 chains, on a 32-core machine at load 45:

| Source reads with | Source | Both ends |
|---|---|---|
| One `Get` per page | 5.6, 5.8, 5.9 | 10.9, 12.1, 11.7 |
| One iterator per chunk | 2.2, 2.1, 2.5 | 7.7, 7.4, 7.9 |

Wall times overlapped (3.3 to 5.5 s against 2.1 to 4.4 s), so they show nothing at that load.
