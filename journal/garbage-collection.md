# Chain state that the garbage collector can ignore

All figures are **measured** on 40 VMs of 4 cores at 30,000 payments/s, with the workload of
[released-figures.md](released-figures.md). Each row is one unaudited run of 80 or 90 s, and each version had other VMs.

## Problem

Settlement p99 was 2.4 s at 2.4 of 4 cores. A temporary patch logged the time of each step of each batch on every node, and a
script logged each VM's CPU time and page faults once a second. In the slow batches the committee was fast, and the leader took 200 to
400 ms for a build that needs 30. Grouping node-seconds by what else happened in them gave the cause:

| In that second | Mean time to check a proposal, p50 / p95 of the seconds |
|---|---|
| Nothing | 6 / 11 ms |
| Heavy store writes | 7 / 17 ms |
| The heap grows | 14 / 35 ms |
| The heap grows and the collector marks | 30 / 77 ms |

Marking took 1.3 s in every 14 s. To make it that rare the heap grew to 6 GB, and these VMs take milliseconds for the first
touch of a huge page. We had suspected compactions and the network; neither mattered.

## Options

| Version | `gc_percent` | Live heap | Marking | p50 / p99, ms |
|---|---|---|---|---|
| About ten linked objects per chain | 400 | 1.3 GB | 1.3 s | 283 / 2,394 |
| One flat struct inside the worker, with its pages apart (4ce7a51) | 200 | 0.85 GB | 0.5 to 1.0 s | 442 / 7,117 |
| One byte slice per chain, and workers in arrays (6377507) | 100 | | | 238 / 883 |
| The same | 200 | 0.55 GB | 0.1 to 0.3 s | 210 / 733 |

The last two rows also have [leader choice](leader-choice.md) and [new retries](overload.md), so only their heap and marking columns
are this change's own gain.

**The wrong guess** was that an object without pointers is free. In the second row it was the pointers that cost: the collector
looks up the span of each target, which missed the cache at about 400 ns, 1.5 million times. So the third version leaves one pointer per
chain. Pointers between workers stay, because they lead into a few hundred arrays whose spans remain cached.

## Costs

- A block copies its chain's 0.5 to 3 KB. The outbox is a second slice, so an ack does not. Above 6 KiB, or with more than one page in a
  map, a chain stays a tree. Process user time in quiet seconds rose from 1.5 to 1.7 cores, with a fifth more batches.
- `BenchmarkVoter` on a busy machine gave 21.2 against 16.3 us per payment for the first step and 21.3 against 19.9 for the second (one concurrent pair each).
- A saved checkpoint of a small chain leaves memory, unless it has unfinished messages. Reading it costs a store lookup.
- A user with more than about 180 peers has a tree of channels. If most do, marking is slow again. We [packed small trees later](many-channels.md), up to 16 KiB.

Not built: an arena outside the Go heap. It would remove the last 250,000 pointers, but readers and saves could no longer share a version without copying it.
