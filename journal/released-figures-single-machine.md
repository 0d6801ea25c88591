# Figures of 444d282 and earlier versions, on one machine

This was a page of the manual at 444d282, which is the "current version" below. [The manual](../docs/performance.md) has today's figures.

[released-figures.md](released-figures.md) has the figures for separate machines. Here all nodes and the load generator share one
Linux virtual machine with 32 AMD EPYC cores, 125 GiB of memory and one virtual disk, and talk over loopback. Signatures,
TLS, fsync and checkpoints are on, and each run's audit passed. A single figure is the worst of three runs, unless its
section says otherwise.

The soak ran beside unrelated work, at a load average of 40 to 170. The reads and the commands shared the machine too. The other measurements had
the machine to themselves, but up to four ran side by side on separate cores (`taskset`) and shared the disk. The scripts
need `cairn` and `jq` on the `PATH`.

| Measure | Goal | Result | Met |
|---|---|---|---|
| Worst 10 s window's p99 while all 7 validators are replaced | 2x the steady p99 | 1.02x; up to 4.0x beside other work | on an idle machine |
| Twice the capacity: throughput kept; memory; recovery | 80%; the limit; 5 s | 93%; 678 of 1,024 MiB; 1 s | yes |
| Validator disk over 45 minutes | levels off | peaks of 156 to 165 MiB from minute 5 | yes |
| Validator memory over 45 minutes | levels off | peaks of 261 to 274 MiB from minute 5 | yes |
| Rejoin at 1x, 10x and 100x history | within 25% | 110%, 9% and 2%; in the first run the longest history was fastest | two of three |
| Rejoin with two hours of channels, at 30,000 payments/s | 20 s, with p99 within 500 ms | 5.6 and 7.2 s; 18.0 s on a busy host, where the rate was not held | two of three |
| Payments per CPU-second against FastPay, 4 validators | 2x | 1.96x; 2.4x by medians | by medians |
| The same, 40 validators | 20x | 16.1x; 19.5x by medians | no |
| `status`; a million-row statement | 1 s; 10 s | 94 ms; 2.5 s | yes |
| p99 of a balance read through the API, at 10,000 payments/s; at 20,000 | 10 ms | 2.9 to 6.6 ms; 5.1 to 13.8 ms | at 10,000/s |
| The same for the lookup of a recent payment | 10 ms | 6.7 to 8.6 ms; 10.7 to 16.4 ms | at 10,000/s |
| The same for an older payment, through an archive, at 8,000 payments/s | 10 ms | 18.5 to 19.2 ms | no |

## Rejoin and capacity

Four validators are pinned to 4 cores each, and the load generator to the other 16. They have 250,000 chains and 2 GB of state.

```sh
flags='--chains 250000 --state-bytes 2GB --partitions 6 --memory-limit 10GB --prune'
test/measurements/pinned.sh 4 4 rejoin $flags --rate 30000 --wipe-after 45s
test/measurements/pinned.sh 4 4 rejoin $flags --rate 30000 --wipe-after 45s,10s --keep-data
test/measurements/pinned.sh 4 4 capacity $flags --rate 50000 --max-rate 50000 --latency-limit 2s
```

| At 30,000 payments/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Rejoin | 6.3 s | 6.3 s | 5.8 s |
| Plain write of as many bytes, from memory | 1.3 s | 1.1 s | 1.0 s |
| Settlement p50 / p99 during the rejoin | 101 / 290 ms | 97 / 232 ms | 95 / 218 ms |
| Worst window's p99 | 285 ms | 992 ms | 227 ms |

Run 2 is not `valid`. Its slow window was outside the rejoin, and the cause is not established. The rejoin takes 4.8 to 5.9 times as long as that write, so it misses 2x on this disk.
In [alternating runs](baseline.md), the `baseline` tag rejoined in 18.4 to 25.1 s.

The time of a restart with a current disk depends on the VM. On one whose host was busy, six took 5.1 to 9.1 s, with a worst window's p99 of 0.7 to 1.0 s.
The version before [cold channels](../docs/internals/earlier-versions.md#storage) took 5.9 and 8.0 s there, and 2.8 to 3.3 s on an idle host.

| Payments/s for 120 s | Worst window's p99 in three runs, ms | Within 500 ms | Validator CPU per payment | Load generator CPU |
|---|---|---|---|---|
| 50,000, before cold channels | 381; 394; 349 | three | 54 to 55 us | 249 to 259 s |
| 55,000 | 794; 582; did not finish on a busy host | none | 53 to 54 us | 286 to 296 s |

Capacity is about 50,000 payments/s, or 12,500 per core, against a target of 20,000. [The journal](payment-cpu.md) has the profile.

## Hours of channels

Every other figure is from a new network. The workload keeps opening channels, and a payment costs more once its sender has hundreds.
Here the four pinned validators have 85 million channels, as after two hours at 30,000 payments/s, and the default `memory_limit` of 4 GiB.
The state is 2 GB, or 0.8 GB as stored and sent. Each run starts from a copy of it, with one seed, after 30 s at 10,000 payments/s to fill the caches.

```sh
test/measurements/channels.sh create aged    # about 8 minutes
test/measurements/channels.sh rejoin aged --rate 30000 --wipe-after 45s --timeout 35s
```

| At 30,000 payments/s | Run 1 | Run 2 | Run 3 | `--wipe-after 340s`, limit of 10 GB |
|---|---|---|---|---|
| Rejoin | 5.6 s | 7.2 s | 18.0 s | 6.6 s |
| Plain write of as many bytes | 0.4 s | 0.5 s | | 2.7 s |
| Settlement p50 / p99 during the rejoin | 101 / 275 ms | 143 / 408 ms | rate not held; no audit | 131 / 470 ms |
| Worst window's p99 | 261 ms | 413 ms | | 864 ms |
| The joiner's peak memory | 2.8 GB | 3.1 GB | | 3.8 GB |

Runs 1 and 2 are `valid`. The other two were part of a series in which the VM's cores waited 1,666 s for their host, against under 30 s.

**Four cores leave little slack at this rate.** On another VM with a busy host, at 4 GiB, a validator used 2.9 cores, and 3.4 after five minutes. A rejoin then took 15.7 s, and the network fell behind.
A payment also costs more once the channels exceed the [page cache](../docs/internals/earlier-versions.md#storage).

## Rejoin as history grows

The short intervals keep the size of the state nearly constant. The validators and `flags` are [those above](#rejoin-and-capacity), and all three runs are `valid`.

```sh
test/measurements/pinned.sh 4 4 rejoin $flags --rate 5000 --wipe-after 1s,6s,105s \
  --checkpoint-interval 1s --savepoint-interval 500ms --operation-ttl 2s --outcome-retention 3s
```

| Payments in history | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 5,700 to 7,100 | 8.88 s | 3.25 s | 3.34 s |
| 56,000 to 86,000 | 6.88 s | 3.13 s | 3.32 s |
| 602,000 to 651,000 | 4.22 s | 3.42 s | 3.39 s |

During the first run, the VM's cores waited 297 s in all for their host. During each of the others they waited under 1 s.

The comparison with a replay from genesis is from an earlier version. It has four validators and two archives on 6 cores, with 25,000 chains and 210 to 224 MB.

```sh
cairn bench rejoin --archives 2 --genesis-replay --cores-per-node 4 --rate 3000 --wipe-after 2s,18s,200s \
  --checkpoint-interval 1s --savepoint-interval 500ms --operation-ttl 2s --outcome-retention 3s --plots plots
```

| Payments in history | Rejoin in three runs, s | Replay from genesis, s |
|---|---|---|
| 6,500 | 1.46, 0.90, 1.96 | 3.16, 1.92, 3.30 |
| 75,000 | 1.59, 0.91, 0.99 | 6.70, 3.07, 4.77 |
| 695,000 | 1.57, 1.52, 1.45 | 58.96, 63.40, 60.20 |

![Rejoin time and replay from genesis against history, in the first run](plots/rejoin-history.svg)

The third of those runs is not `valid`: its worst window had a p99 of 640 ms. Rejoins this short vary by a factor of three on this machine, even with equal history.

## Replacing validators

`test/measurements/replacement.sh` replaces each of 7 validators, one every 10 s, at 500 payments/s on an otherwise idle VM of 8 cores.

| Failed payments | Steady p99 | Worst 10 s window's p99 | Worst second's p99 | Maximum |
|---|---|---|---|---|
| 0 of 55,000 | 130 ms | 134 ms | 136 ms | 147 ms |
| 0 of 55,000 | 130 ms | 130 ms | 134 ms | 162 ms |

A third run did not start, because a port was in use. In six more runs on 6 cores, beside other work on the same disk, no payment failed either. Three of them missed the goal, at
2.6x to 4.0x, and the cause is not established.

## Overload

Four validators with `--cores-per-node 1` and a 1 GiB limit each share 7 cores with the load generators. Offered 18,000 payments/s for 30 s,
an earlier version settled 17,800 a second and refused none, with a p99 of 600 to 760 ms in the worst second. That rate stands for their capacity here.

```sh
test/measurements/overload.sh 18000
```

The script offers 36,000 payments/s for 30 s, and 9,000 before and after.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Settled per second during the overload | 18,765 | 16,688 | 19,226 |
| Peak resident memory of a node | 673 MiB | 638 MiB | 678 MiB |
| Time until no new payment is refused and each second's p99 is within 500 ms | 1 s | 1 s | 1 s |
| Worst second's p99 during the overload | 2.9 s | 4.2 s | 3.1 s |

Every failure was the retryable `OVERLOADED`, from [admission](../docs/internals/backlogs.md#admission).

## Sustained load

`test/measurements/soak.sh 45` runs 4 validators and an archive for 45 minutes, at 1,000 payments/s from 4,000 senders, each
with up to 5 fixed recipients. The table is from one run of that workload with the static binary, on 6 cores. It is in MiB, with a
sample every 10 s. Except in the first row, each cell is the highest sample.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | 30-35 | 35-40 | 40-45 |
|---|---|---|---|---|---|---|---|---|---|
| A validator's resident memory, mean | 179 | 248 | 256 | 261 | 260 | 259 | 261 | 263 | 258 |
| Its peak | 236 | 261 | 274 | 274 | 269 | 268 | 272 | 274 | 263 |
| Batch logs | 24 | 24 | 24 | 24 | 24 | 24 | 24 | 25 | 25 |
| Checkpoint store | 46 | 71 | 78 | 76 | 73 | 72 | 74 | 75 | 73 |
| Data directory, with its 64 MiB reserve | 130 | 156 | 165 | 158 | 160 | 159 | 158 | 162 | 158 |
| The archive's data directory | 217 | 360 | 477 | 608 | 719 | 856 | 966 | 1,109 | 1,218 |
| The archive's resident memory | 256 | 305 | 311 | 327 | 348 | 362 | 380 | 401 | 419 |

All 2,700,000 payments were credited, and `archive verify` re-executed all 5,359,248 blocks in 138 s. The archive's memory was still
rising, as its history index filled a block cache of at most 112 MiB. The run used a `gc_percent` of 400, which lets the Go heap grow to five
times its live data within `memory_limit`; the default of 200 allows three times.

## FastPay

The unit is payments per CPU-second, user and system, of one validator. The systems ran alternately on the same 24 cores.

| | FastPay (`novifinancial/fastpay`, db39bb0, release build) | Cairn |
|---|---|---|
| What runs | One shard of one validator | The whole committee; the figure is the mean validator's |
| Counted | The server thread: checking the order, signing a vote, checking the certificate, updating both accounts | The whole process: API, signatures, voting, execution, delivery, acks, checkpoints, garbage collection |
| Not counted | The client, which collects votes; the benchmark prepares certificates beforehand | The load generator |
| Transport | UDP, unencrypted | TCP, with TLS between nodes |
| Storage | Memory | Log with fsync, and checkpoint store |
| Traffic | One payment per account, as fast as it is answered | 40 s at a fixed rate to skewed recipients |

```sh
bench --committee-size 4 --num-shards 1 --num-accounts 40000 --max-in-flight 20    # 15,000 accounts at size 40
cairn bench capacity --validators 4 --chains 40000 --state-bytes 0 --relay-share 0 --prune --clients 4 \
  --rate 10000 --max-rate 10000 --duration 40s --latency-limit 15s                 # 9,000/s at size 40
```

| Validators | FastPay | FastPay's best in any run | Cairn | Ratio of medians | Cairn's worst over FastPay's best |
|---|---|---|---|---|---|
| 4 | 3,099; 3,711; 2,803 | 3,711 | 7,258; 7,637; 7,362 | 2.4x | 1.96x |
| 40 | 1,019; 846; 785 | 1,019 | 16,523; 16,533; 16,420 | 19.5x | 16.1x |

These are costs, not capacities. Forty validators used 22 of the 24 cores, and their worst window's p99 was 1.2 to 1.6 s. Cairn's cost per
payment falls as batches grow, which such saturation causes. With four validators that p99 was at most 138 ms.

### Repeated at 240f8b6

All **measured**, and every Cairn run was valid. FastPay was built with Rust 1.95. Only 4 cores of a busy machine were available for the alternating runs, so
Cairn ran at lower rates, at which the fixed cost of a batch weighs more.

| Validators | FastPay | Cairn | Cairn's payments/s | Ratio of medians | Cairn's worst over FastPay's best |
|---|---|---|---|---|---|
| 4 | 2,567; 2,778; 2,787 | 6,712; 6,747; 6,765 | 4,000 | 2.4x | 2.4x |
| 40 | 776; 771; 843 | 5,284; 5,272; 5,313 | 500 | 6.8x | 6.3x |

On 24 cores of another, idle machine, with 40 validators at 9,000/s as above, 240f8b6 reached 22,031, 22,694 and 22,577, alternating with 17,141, 17,626 and 17,710 for 444d282.
That is 1.28 times the release. FastPay did not run there, so 29 times its median is only an **estimate** across machines.

## Reads under load

One validator with 250,000 chains has 4 cores, and one merchant receives half of the payments. Unrelated work ran on the machine's
other cores, at a load average of 17 to 123, and at times shared the disk. These runs have no audit.

```sh
test/measurements/reads.sh RATE 8                                             # recent payments, three runs
test/measurements/reads.sh 8000 8 0 180 --archives 1 --outcome-retention 130s # older payments, one run
```

Each call is about a random payment of the load. A recent one is up to 80 s old. An older one is three to four minutes old, so the
validator has pruned it and asks an archive, which shares its cores. A cell has the worst p50 and p99 in milliseconds, of about 1,000 calls
or 200 commands per run.

| Read | Interface | 10,000 payments/s | 20,000 payments/s | Older, 8,000 payments/s |
|---|---|---|---|---|
| Balance | JSON | 1.1 / 3.8 | 1.1 / 6.1 | 1.0 / 4.1 |
| | gRPC | 1.1 / 4.8 | 1.1 / 10.3 | 1.0 / 3.9 |
| | Go client, which verifies a proof | 1.9 / 6.6 | 2.2 / 13.8 | 1.8 / 6.0 |
| | `chain show` | 17.8 / 26 | 17.9 / 42 | 16.6 / 25 |
| Payment lookup | JSON | 2.3 / 8.6 | 2.5 / 12.6 | 5.4 / 18.5 |
| | gRPC | 2.3 / 7.8 | 2.6 / 15.2 | 5.5 / 19.0 |
| | Go client, which verifies a receipt | 2.8 / 8.5 | 3.1 / 16.4 | 5.7 / 19.2 |
| | `receipt` | 19.3 / 29 | 19.2 / 44 | 22 / 39 |
| None, for comparison | JSON | 0.9 / 3.9 | 0.9 / 6.3 | 0.8 / 3.6 |
| | gRPC | 1.0 / 3.8 | 1.0 / 8.7 | 1.0 / 4.2 |
| | `version` | 12.8 / 18.4 | 12.5 / 18.1 | 11.5 / 18.0 |

The last three rows show the wait for a core and the start of a process, most of which is
[the initialization of libraries](command-timings.md#start-of-the-process). A lookup also reads one batch from disk for each of
the payment's blocks.

## Commands and API calls

Four validators and an archive on 8 cores, beside unrelated work. One merchant receives half of the payments. Times are in
milliseconds, the worst of three runs of each size.

```sh
test/measurements/calls.sh 1000 1000                     # small: 1,000 chains, 1,000 payments/s
test/measurements/calls.sh 250000 5000 --partitions 8    # large: 250,000 chains, 5,000 payments/s
```

| Call (median of 5, slowest protocol) | Small | Large |
|---|---|---|
| `GetNetwork`, `GetStatus`, `ListEpochChanges` | 2.3 | 5.3 |
| `GetChain`, `GetRecord`, `ListRecords`, `ListOutbox`, `GetChannels` | 2.1 | 9.1 |
| `GetPayment`, `GetBlock`, `FindBlock` | 3.0 | 6.9 |
| `WaitCredits` for a settled payment | 9.2 | 4.8 |
| `StreamBatches`, one batch | 4.7 | 8.2 |
| `ListChains`, up to 1,000 chains | 8.6 | 32 |
| `GetChains`, 100 random chains with verified proofs | 27 | 40 |
| `CheckpointChain` | 39 | 54 |
| `Submit` and `SubmitStream`, until credited | 79 | 93 |
| `WatchChain` from genesis; a chain of the small network has more blocks | 35 | 7.4 |
| `StreamStatement` from genesis | 53 | 65 |

| Command (one call, with process start) | Small | Large |
|---|---|---|
| `version`, `completion`, `node tuning`, `receipt verify` | 20 | 38 |
| `status` | 29 | 94 |
| `doctor`, `committee show`, `delivery explain` | 34 | 87 |
| `web`, until its first overview; a chain's page | 66 | 89 |
| `receipt`; `chain show`, `outbox`, `record get`, `record list` | 28 | 63 |
| `chain watch` from genesis | 76 | 33 |
| `chain watch --partition` from genesis, 49,000 to 59,000 rows | 734 | 2,164 |
| `chain open`, `change-owner`, `checkpoint`, `record set`, `record delete`, `subscribe`, `publish`, `unsubscribe` | 141 | 173 |
| `pay` | 97 | 173 |
| `payroll` with 900 rows | 123 | 331 |
| `chain checkpoint --all`, which calls `CheckpointPartition` | 61 | 2,833 |
| `statement` of an ordinary chain | 93 | 109 |
| `statement` of the merchant, 55,000 and 275,000 rows * | 454 | 1,036 |
| `audit --history`, 110,000 and 550,000 payments * | 1,885 | 10,331 |
| The same with `--state-only` * | 608 | 5,707 |
| `audit --at` * | 1,424 | 9,414 |
| `archive verify` * | 5,142 | 14,246 |
| `inspect`, `prune` * | 44 | 68 |
| `drop` * | 137 | 384 |
| `snapshot export`, 8 and 94 MB * | 238 | 2,667 |
| `snapshot verify` * | 99 | 724 |
| `snapshot import` * | 233 | 2,332 |
| `load merge`, 40 reports of 110 s * | 307 | 348 |
| `localnet up` * | 425 | 2,878 |
| `localnet list`, `wait` | 25 | 44 |
| `localnet fault stop`, `down` * | 46 | 152 |

Rows marked * ran without load. No payment failed, but on the large network the worst window's settlement p99 was 765 to 890 ms
in these runs, which include `chain checkpoint --all`. In an earlier run with one validator and an archive, after 105 s at 20,000 payments/s, the
merchant's statement of 1,050,000 rows took 2.5 s. `demo`, `bench` and the other faults of `localnet` are not timed here.

`test/measurements/setup.sh 1000` and `setup.sh 250000` time a launch with separate keys. These runs have no audit.

| Command (without load) | Small | Large |
|---|---|---|
| `keygen`, `init`, `deploy generate` | 21 | 27 |
| `genesis` | 28 | 669 |
| `doctor --config` | 25 | 411 |
| `deploy run`, until all nodes are ready | 413 | 961 |
| `chain open --file`, 1,000 and 250,000 rows | 113 | 15,206 |
| The same again, which proves each chain's owner | 39 | 3,215 |
| `node` of a new member, until ready, with twice the chains | 355 | 1,880 |
| `committee propose`, `sign`, `show` | 26 | 45 |
| `committee submit`, until every partition has switched | 179 | 229 |
| `lost-disk propose`, `sign`, `submit` | 27 | 31 |
