# Figures of 444d282 and earlier versions

This was a page of the manual at 444d282, which is the "current version" below. [The manual](../docs/performance.md) has today's figures.

Under 30,000 payments/s, a wiped validator of 4 cores rejoins a network of seven in 15 to 16 s, and a restarted one in 4 to 6 s.
Settlement p99 rises to about 1 s during the rejoin, which misses its target. So does capacity.
These are new networks. One with [hours of channels](released-figures-single-machine.md#hours-of-channels) needs more CPU time and memory.

**Only [the run with 40 validators](#current-version) is of the current version.** [That with seven](#rejoin-with-7-validators) predates the [current store and cache](cold-channels.md). Every other run also predates
[replay by chain](replay-by-chain.md), [paced serving](mass-recovery.md) and [broadcast votes](three-regions.md).
[Figures for one machine](released-figures-single-machine.md) include reads, commands and the comparison with FastPay.

## Method

The machines are shared AMD EPYC VMs with 4 GiB per core and a round trip of 2 to 3 ms. VMs of one size differ in speed by a
factor of 2. Unless a row says otherwise there are 40 validators on 40 VMs of 4 cores, with 6 partitions, 250,000 chains and
2 GB of state each. Signatures, TLS, fsync, checkpoints and the durability margin are on. Recipients follow Zipf(1.1) over
10,000 merchants, and a tenth of the payments go through 16 relays.

```sh
cairn deploy generate --network net --hosts hosts.txt --test-network --validators 40 --partitions 6 --chains 250000 \
  --initial-balance 1000000000 --relay-chains "$(seq -s, 1 16)" --state-bytes 2GB --prune --memory-limit 10GB
cairn deploy run --network net                  # on each host
cairn load --network net --rate 30000 --duration 120s --history history.jsonl   # --top-merchant-share 0.5
cairn audit --network net --history history.jsonl
cairn bench rejoin --network net --rate 30000 --timeout 100s --wipe-after 45s,12s,13s --plots plots   # --joiners 13, --keep-data
cairn bench capacity --network net --rate 30000 --max-rate 80000
```

Settlement runs from a payment's scheduled submission to its certified credit. A rejoin runs from process start on an empty
directory until every partition is ready. One figure is one run. Rejoins before a semicolon are consecutive on one network.
An audit passed after each, except where stated. These networks have no archive, so the [audit](../docs/reference/audit.md) checks
state, channel counters and client histories, without a replay from genesis.

Rows marked * are from a version with slower garbage collection and retries, and had their data on a loop device.

## Current version

The commands above with `--clients 40 --wipe-after 30s,10s,10s`, on a network that had carried 45 s of load, with API TLS and credentials.
All 3,347,678 payments were credited, and the audit and the checks of balances, credits, records and forgeries passed.
The run is not `valid`: its worst window had a p99 of 2,381 ms, from a stall of 3 s before the first wipe. Most other seconds exceeded 500 ms too.

| Measure | Runs |
|---|---|
| Rejoin of one validator, 2.2 GB | 12.1, 14.6, 14.1 s |
| Plain copy of as many bytes | 7.2, 6.7, 5.8 s |
| The joiner's CPU time | 29, 36, 34 s |
| Its peak memory | 2.6, 2.6, 3.1 GB |
| Settlement p50 / p99 meanwhile | 251 / 624, 290 / 688, 262 / 573 ms |
| CPU time per payment and validator, in the first 45 s, not audited | 66 us |

## Rejoin with 7 validators

The commands above, with `--validators 7` and 30,000 payments/s. The wipes used `--wipe-after 45s,8s,8s`, and the restarts that followed on the same
network `35s,6s,6s`. Both audits passed and no payment failed, but neither run is [`valid`](../docs/operating/benchmarks.md): their worst windows had a p99 of 1,248 and 528 ms.

| Measure | Target | Limit | Runs | Worst | Met |
|---|---|---|---|---|---|
| One validator, 2.2 GB | 20 s | 6 to 11 s | 15.7, 14.6, 15.4 s | 15.7 s | in time, not in p99 |
| The same, over a plain copy | 2x | 1x | 0.65x, 0.47x, 0.72x | 0.72x | likewise |
| Settlement p50 / p99 meanwhile, ms | 150 / 500 | | 256 / 947, 306 / 1,190, 253 / 832 | 306 / 1,190 | no |
| Restart with a current disk | 5 s | | 4.3, 4.4, 5.8 s | 5.8 s | two of three |
| Settlement p50 / p99 meanwhile, ms | 150 / 500 | | 158 / 438, 174 / 464, 167 / 483 | 174 / 483 | in p99 |

A joiner used 32 to 33 s of CPU time, and a restart 14 to 19 s. The plain copy writes through the page cache, and took 21 to 31 s. With seven validators, the
durability margin needs every survivor, and each serves a sixth of the snapshot. Forty have spare voters, but larger certificates.

## Rejoin with 40 validators

The hardware limits are estimates from 390 MB/s of network and 200 MB/s of buffered disk writes. The benchmark proved that the
joiners vote, but only its run with one large chain is [`valid`](../docs/operating/benchmarks.md): in the others a window's p99 exceeded 500 ms.

| Measure | Target | Limit | Runs | Worst | Met |
|---|---|---|---|---|---|
| One validator, 2.2 GB | 20 s | 6 to 11 s | 18.4, 21.8, 21.6 s; 31.1 s | 31.1 s | no |
| The same, over a plain copy | 2x | 1x | 0.84x, 1.03x, 0.64x; 2.15x | 2.15x | three of four |
| 13 at once | 40 s | 6 to 11 s | 33.6, 32.9, 31.1 s | 33.6 s | in time, at p99 14 to 21 s |
| 30 at once, until all are ready | 60 s | 17 s | 40.1, 35.5, 42.5 s (not audited); 33.3 s | 42.5 s | yes |
| The backlog after that | 10 s | | over 57 s after the third; about 33 s after the last, with 165 of 4.5 million expired and none lost | over 57 s | no |
| One chain of 2 GB (4 validators, 3,000/s) | 30 s, 1 GB of memory | 5 to 10 s | 12.6, 15.2, 13.1 s | 15.2 s, 483 MB | yes |
| Restart with a current disk | 5 s | 4 s of replay | 16.6, 15.6, 18.1 s | 18.1 s | no |

A joiner is limited by CPU time: it used 46 to 55 s of it on one VM and 83 s on the other, beside an estimated 10 s in the network stack. It replays
about 40 s of batches per partition. The plain copy is timed after the load ends, and took 21 to 34 s and 14 s. On a third VM it took 13 and 15 s,
and rejoins with 8 partitions took 21 and 26 s, or 1.7x.

![Rate and latency through three wipes of one of 40 validators](plots/rejoin-timeline-40-validators.svg)

## Settlement and capacity

A payment needs two batches of 40 ms and their votes, so the median cannot be much below 100 ms. Times are p50 / p99 in ms, at 30,000 payments/s.

| Measure | Target | Result | Met |
|---|---|---|---|
| Steady, 120 s | 150 / 500 | 194 / 694; 219 / 714. Worst 10 s windows: 947; 1,011 | no |
| During a rejoin | 150 / 500 | 157 / 438; 158 / 442; 173 / 589 | no |
| One merchant receives half | p99 500 | 176 / 627; 205 / 640; 192 / 560 | no |
| Slowest payment when a leader is killed | gap of 300 | 1,248; 1,581; 1,043. In other seconds: 360 to 1,560 | not shown |
| The same when it is paused | gap of 1,000 | 1,792; 1,958; 1,536 | not shown |
| Three regions, 80 ms round trip | p99 1,000 | 1,165 / 2,304; 1,184 / 2,202; 1,178 / 2,022 | no |
| One of them cut off for 20 s | | all credited; worst window 25,395 | |
| Oldest change without a checkpoint, one sample | 60 s | 33 s | yes |

On one machine with emulated delay, six validators with broadcast votes have a three-region p99 of 806 to 1,037 ms at 4,000 payments/s
([method](three-regions.md#method)).

The tail hides the gap of a leader change. With 10 validators on one machine, batches pause for 50 to 70 ms after a kill and 520 to 550 ms after a pause.

| Offered per second | For | p50 / p99 | Settled per second |
|---|---|---|---|
| 30,000 | 15 s | 160 / 400 | all |
| 37,500 | 15 s | 278 / 800 | all |
| 45,000 | 15 s | 470 / 1,248 | all |
| 70,000 | 25 s | 1,107 / 3,379 | 49,200; the rest were refused as overloaded |

Latency was normal in the first second of the next load, 1 s after that overload had ended. **Capacity** is the rate at which every window of
120 s has p99 under 500 ms. The target is 80,000/s. It is below 30,000/s, and the search was stopped there.

At 30,000 payments/s a validator uses 2.0 cores, or 66 us per payment against an estimated minimum of 35 us. About 25 us are
execution, 17 signatures and 8 storage. The load generator uses 60 us per payment.
[The journal](latency-at-40-machines.md) explains what remains.

## More nodes per validator

Four validators, each node on its own VM. One run each, in steps of 20 s (40 s in the last row), so these are not
sustained capacities.

| Nodes per validator * | Highest step with p99 under 500 ms | Peak throughput |
|---|---|---|
| 1 of 2 cores | 2,500/s | 9,100/s |
| 2 of 2 cores | 8,000/s | 22,700/s |
| 4 of 2 cores | 24,000/s | 52,800/s |
| 8 of 2 cores | 48,000/s | 83,800/s |
| 16 of 4 cores, 32 partitions | 200,000/s, at p50 141 and p99 382 ms | 200,000/s |

![Payments per second against nodes per validator](plots/scale-out.svg)

Four nodes exceed the target of three times one node. The gain is more than linear because a node with fewer partitions
pays for fewer batches.

## 1,280 processes

Forty validators of 32 nodes, with the [timeouts for crowded hosts](../docs/operating/deployment.md#slow-or-crowded-hosts). One run
each. **Cairn has not carried payments on 960 machines**: that run had no load and no audit, so it does not meet the target.

| | 960 VMs of one core | 160 VMs of 4 cores * | 160 VMs of one core |
|---|---|---|---|
| Load; batch interval | none; 100 ms | 30,000/s; 200 ms | 10,000/s; 400 ms |
| Steady p50 / p99 | | 350 / 660 ms | not held: p50 2 to 3 s |
| One node rejoins (target 10 s) | 2.0, 2.1, 2.2 s | 1.5 s | 6.7 s |
| One validator rejoins | 12.1 s | 7.4 s, with p99 under 700 ms | 49 s |
| Hosts fail for 12 s | 48 hosts; ready 5.6 s later | 12 or 13 hosts; worst second's p99 845 ms | 8 hosts |
| 30 validators rejoin at once | 11.9 s | 26.5 s; latency is normal within 4 s more | 131 s |
| Payments | | all 4,500,000 credited, the slowest in 26.8 s | 56% credited within 90 s; none lost |

The audit of the second column had the history of one of four load generators. That of the third found 69,402 payments still
in flight, and could not reach one host. Eight nodes per core are too many.

## Larger networks

The target is a cost per chain or payment within 1.5x of that above. One run each. Four validators with 250,000 chains use
79 us per payment at 30,000/s, since each also serves a quarter of the clients.

| Network | Result | Met |
|---|---|---|
| 300,000/s for 45 s, 4 validators of 16 nodes of 4 cores | All 13.5 million credited, at 69 us each. p50 / p99 is 368 / 2,995 ms, and p99 was rising. | yes, in cost |
| 2.5 million chains, 4 validators | 25,900/s of 30,000/s offered, at about 112 us each and p99 42 s; 7.6 GB resident | in cost, not in rate |
| 100 validators, 60 ms batches * | 2.0 cores at 30,000/s, as with 40. p50 / p99 is 216 / 659 ms at 10,000/s, and 618 / 15,155 ms at 30,000/s with six wipes. | yes, in cost |

## Sizing

| Need | Use | Basis |
|---|---|---|
| 30,000/s with p99 under 1 s, and few channels per user | One node of 4 cores per validator, with 6 partitions | measured; 3.3 GB were resident |
| The same with p99 under 500 ms | Two nodes of 4 cores per validator, with 8 partitions | extrapolated |
| 30,000/s with hundreds of channels per user | Two or more nodes of 4 cores and 10 GB per validator | extrapolated; one node has little slack |
| More chains | At most 1 million per node of 16 GiB | extrapolated |

The page cache gets about a quarter of `memory_limit`, and should hold all [cold channels](../docs/internals/earlier-versions.md#storage). With consecutive chain IDs, 85 million
channels took 0.66 GB of it, which fits the default of 4 GiB. With half of the pages cached, reading them took 29% of a validator's CPU time instead of 11% (one profile each, of uncompressed pages).

Keep the average CPU use near a quarter if a backlog must drain quickly under full load.
