# The published figures of protocol versions 2 and 3

These stood in the manual until version 4 became the default. All are measured.

## Method

Forty validators each have a shared AMD EPYC VM with 4 cores and 16 GiB, 2 ms apart. They hold 250,000 chains, 2 GB of records and the state of 15 minutes of load, with default tuning.
Forty clients on one VM of 8 cores send 30,000 payments/s, which takes about 3 of its cores. Recipients follow Zipf(1.1) over 10,000 merchants, and a tenth of the payments go through 16 relays.
Each network first carries that load for 40 s.

```sh
cairn deploy generate --network net --hosts hosts.txt --test-network --validators 40 --archives 2 --partitions 6 --chains 250000 \
  --initial-balance 1000000000 --relay-chains "$(seq -s, 1 16)" --state-bytes 2GB --memory-limit 10GB --history-url file:///var/lib/cairn-history \
  --past-load 15m --past-rate 30000 --past-load-offset 4m
cairn deploy run --network net   # on each host
cairn bench rejoin --network net --rate 30000 --clients 40 --wipe-after 35s   # or --joiners 13, or --keep-data
cairn bench capacity --network net --rate 30000 --min-rate 30000 --max-rate 30000 --clients 40 --latency-limit 5s
```

Settlement runs from a payment's scheduled submission to its certified credit. A rejoin runs from process start on an empty directory until every
partition votes. A run is **valid** only if every 10 s window has a p99 under 500 ms; [Running benchmarks](../docs/operating/benchmarks.md) lists the other checks.
Each figure is one run. Unless a row says otherwise, all payments were credited and an [audit](../docs/reference/audit.md) passed, from state or from genesis.

The hosts of these VMs decide much of the result. The next three sections are from commit 2b34d71. In the first two, the median VM lost 5% of its time to other guests, and the worst 28%.

## Rejoin

With two archives. **The single rejoins are not valid**, because of their worst windows. The last three kinds of run are each three faults under one load.

| Measure | Target | Runs | Met |
|---|---|---|---|
| One validator, 2.6 GB | 10 s | 16.4, 13.9, 13.0 s | no |
| A plain copy of as many bytes | slower than the rejoin | 10.5, 8.2, 11.8 s | no |
| The joiner's CPU time | 25 s | 29.2, 24.7, 24.4 s | two of three |
| Its peak memory | 2.5 GB | 2.3, 2.4, 2.4 GB | yes |
| Worst window's p99 | 500 ms | 621, 595, 618 ms | no |
| Restart with a current disk (valid) | 4 s | 4.2, 4.0, 3.6 s | no |
| 13 at once | 20 s | 27.1, 20.5, 26.4 s | no |
| Settlement p99 meanwhile | 1 s | 2.2, 0.8, 1.2 s | one of three |
| 30 at once, until ready; nothing expired | 20 s | 23.1, 25.3, 25.8 s | no |
| The same, until the backlog is drained | 30 s | 44, 42, 46 s | no |

The joiner's CPU time is the limit. Its host spends more than a core on the network, and in two runs that we examined lost 0.5 to 0.7 cores to other guests.

## Settlement and capacity

Without archives. Times are p50 / p99 in ms. **Capacity** is the highest rate that is valid for 120 s. It is just below 30,000/s, against a target of 100,000/s.

| Measure | Target | Runs | Met |
|---|---|---|---|
| 30,000/s for 120 s | 100 / 250 | 152 / 486; 162 / 373; 152 / 357 | no |
| Its worst window's p99 | 500 | 1,293; 538; 518 | no |
| 40,000/s for 120 s | | 194 / 480; 210 / 506; 204 / 477 | |
| Its worst window's p99 | 500 | 653; 682; 611 | no |
| CPU time per payment and validator, at those rates | 30 us at capacity | 61 to 62 us; 50 to 52 us | no |

Before commit 240f8b6, four validators on one idle machine settled 20 payments/s in 12 / 24, 10 / 17 and 10 / 18 ms, which meets a p50 target of 17 ms. That is
`cairn bench capacity --chains 1000 --state-bytes 0 --rate 20 --max-rate 20 --duration 12s`. [The journal](rows-on-two-sets-of-machines.md) has the profiles.

## Comparisons

The previous release, 444d282, ran alternately with this version on 40 other VMs, on new networks without archives. All six rejoins were valid. The first two rows are from 25 s without an audit.

| | 444d282 | This version |
|---|---|---|
| CPU time per payment and validator | 61, 61, 60 us | 56, 56, 55 us |
| Settlement p50 / p99, ms | 176 / 408; 159 / 373; 170 / 534 | 146 / 354; 121 / 237; 133 / 315 |
| Rejoin, 2.1 GB | 11.1, 16.5, 9.8 s | 8.1, 7.3, 16.2 s |
| Plain copy in that run | 5.0, 5.6, 6.7 s | 6.2, 4.5, 8.0 s |
| The joiner's CPU time | 23, 34, 23 s | 16, 15, 29 s |

FastPay (db39bb0) and Cairn ran alternately on 24 cores of one machine, by [this method](released-figures-single-machine.md). The figures are payments per CPU-second of one validator, and the target is twice FastPay's.

| Validators | FastPay | Cairn | Ratio of medians | Met |
|---|---|---|---|---|
| 4, with Cairn at 10,000/s | 3,306; 3,610; 3,384 | 5,862; 5,763; 6,528 | 1.7 | no |
| 40, with Cairn at 9,000/s | 911; 873; 800 | 22,037; 21,841; 21,839 | 25 | yes |

## On crowded hosts

These runs are from commit 18e2c06, on older processors. The median VM lost 10 to 13% of its time to other guests, and the worst half of it. Only the first two and the last two rows had archives.
Only the run at 15,900/s, and one at 12,750/s, kept every window's p99 under 500 ms.

| Measure | Target | Runs |
|---|---|---|
| Rejoin; its plain copy | 10 s | 12.0, 13.4, 13.7 s; 12.2, 13.4, 9.2 s |
| Settlement at 30,000/s | 100 / 250 | 301 / 746; 315 / 1,766; 315 / 864 |
| Worst window's p99 at 22,000, 18,700 and 15,900/s | 500 | 1,856; 573; 490 |
| 30,000/s for 60 s, of which one merchant receives half | 100 / 250 | 274 / 794; 346 / 909; 298 / 1,408 |
| Two hours of channels: 30,000/s for 60 s | p99 300 | 349 / 1,043; 277 / 790; 374 / 1,133 |
| Its worst window's p99 at 15,000/s, and twice at 12,750/s | 500 | 630; 486; 589 |
| Its rejoin, 3.1 GB | as fast per byte | 18.4, 20.0, 20.6 s, in 3.0 to 3.2 GB |
| Rejoin of 16.8 GB, with 7 validators and a p99 of 1.5 to 13.5 s | as fast per byte, in 2.5 GB | 96, 59, 60 s, in 2.5 to 2.6 GB |
| Three joiners at once, each 80 ms away behind 200 Mbit/s | 312 s | 226, 274, 233 s |
| A leader killed: the slowest payment * | 0.6 s | 9.2, 1.6 s |
| A leader paused: the slowest payment * | 1.2 s | 7.9, 6.4, 1.7 s |
| Ten validators cut off: the worst second's p99 * | 1.5 s | 9.4, 7.1, 2.7 s |
| The same after they reconnect * | 0.5 s | 6.1, 2.3, 1.8 s |
| p99 over gRPC of an empty call; a balance; a payment lookup | 10 ms | 59, 33; 66, 29; 130, 187 ms |
| p99 of the Go client's balance; its lookup, with their proofs | | 329, 324; 752, 557 ms |

\* This network had no warm-up, and before any fault the slowest payments of its three loads took 9.7, 10.0 and 1.5 s. The second load hit no leader with its kill.
[On one machine](cut-latency.md), 40 validators at 600 to 1,000 payments/s met all four targets in two runs of three.

A restart took 26 to 49 s on a VM that had lost over half of its time, and 13 joiners took 64 s in one run without an audit.

This version has not been measured with several nodes per validator, or between regions. The journal has those figures for earlier versions, on
[many machines](released-figures.md) and on [one](released-figures-single-machine.md). [History](../docs/performance-history.md) has its own page.

## Sizing

| Need | Use | Basis |
|---|---|---|
| 30,000/s with a p99 of 0.4 to 0.5 s | One node of 4 uncontended cores per validator, with 4 to 6 partitions | measured |
| The same with every window under 500 ms, or with hundreds of channels per user | Two nodes of 4 cores and 10 GB per validator, with 8 partitions | extrapolated |
| More chains | At most 1 million per node of 16 GiB | extrapolated |

A partition has one batch in flight, and each batch has a fixed cost. Two partitions use a quarter less CPU time than six, but have a p99 of seconds at 30,000/s.

The page cache gets about a quarter of `memory_limit`, and should hold all [cold channels](../docs/internals/earlier-versions.md#storage). With consecutive chain IDs, 85 million
channels take 0.66 GB of it, which fits the default of 4 GiB. Keep the average CPU use near a quarter if a backlog must drain quickly under full load.
