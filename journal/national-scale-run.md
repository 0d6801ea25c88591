# The national scale on 480 machines

## The question

Does a validator of 12 nodes rejoin a network of 100 million chains at 100,000 payments/s, how long does it take, and which limit comes first? One partition's share has run on 40 machines of one core, and predicts a rejoin of 25 s.
That run had no payments between partitions, which are eleven twelfths of the real ones. Each partition needs 40 separate machines, so nothing smaller than 480 answers this. The same machines then repeat the small and the dense layout, with the load from six workers.

## The answer

[A second run](#the-second-answer) supersedes this one. **It rejoins in 27 s, and the run is not valid:** the worst window's p99 was 4.4 s. The goals are 15 s and 500 ms. No payment failed, all 100 million balances were right, and the audit passed.

**Measured** at 63da1dfa, one run of each, on 480 shared VMs of one core, with six load workers of four cores and a coordinator of eight. It took 24 minutes, or 205 core-hours. Only the first run was audited.
Three figures are the seconds at which half, 90% and all of the joiner's nodes had finished, in the slowest wipe.

| | National | National, 10 validators paused | Small, 30,000/s | Dense, 30,000/s |
|---|---|---|---|---|
| **Took** | **27.1** | **36.6** | **6.0, 7.5** | **9.9, 10.0** |
| Limit: a node's download at the best rate of a copy or link | 6.4 (812 MB) | 6.8 | 1.8 | 0.9 |
| Slowest plain copy | 13.6 | not run | not run | not run |
| Peers answered | 0.8 / 1.1 / 1.3 | 1.1 / 1.9 / 2.2 | 0.6 / 1.4 / 2.1 | 2.7 / 4.7 / 5.3 |
| State stored | 17.1 / 20.8 / 22.0 | 19.2 / 24.3 / 28.0 | 3.3 / 4.0 / 7.1 | 5.5 / 7.4 / 8.2 |
| Ready | 19.8 / 26.7 / 27.1 | 22.5 / 31.4 / 36.6 | 3.6 / 4.5 / 7.5 | 6.2 / 8.1 / 10.0 |
| Joiners while downloading: the node; network and other processes; other guests; disk; waiting, % | 60; 23; 16; 0; 2 | 60; 22; 17; 0; 2 | 39; 30; 27; 0; 4 | 23; 52; 23; 0; 2 |
| Other hosts, likewise | 42; 9; 5; 1; 44 | 41; 10; 6; 1; 43 | 24; 9; 12; 1; 53 | 23; 36; 10; 1; 29 |
| Why the last was last | A slower CPU, by 4.3 s | The same, by 9.4 s | Other guests, by 2.9 s | Other guests, by 2.0 s |
| A joiner's CPU time; peak memory | 15.7 s; 2.9 GB | 20.3 s; 3.0 GB | 2.6 s; 448 MB | 2.2 s; 372 MB |
| Median batch; slowest 1%; limit, ms | 105; 461; 28 | 148; 655; 42 | 68; 226; 24 | 131; 515; 40 |
| Settlement p50 / p99; worst window's p99, ms | 480 / 2,816; 4,378 | 627 / 4,122; 5,811 | 269 / 634; 1,037 | 422 / 1,178; 1,690 |
| The workers' longest delay, ms | 2,042 | 1,798 | 689 | 573 |

The audit of 100 million chains and 8 million payments took 86 s on the coordinator, and the closing balances 44 s.

## Why the p99 is 2.8 s

| A payment of the first run, ms | Median | Slowest 1% |
|---|---|---|
| Its load worker | 7 | 779 |
| Waiting for the sender's batch, and the batches that it missed | 137 | 1,807 |
| The debit's batch | 111 | 188 |
| Delivery, and waiting for the recipient's batch | 123 | 227 |
| The credit's batch and the results | 153 | 279 |
| Total; its limit | 531; 81 | 3,281 |

- **Backlogs in one or two partitions at a time are over half of the tail.** The worst window was near the start, before the wipe, while no worker was over 130 ms late. Partitions 1 and 2 then had 20,000 to 28,000 pending payments and the median one
  about 5,000. Their leaders held 10,000 operations, and partition 1's backlog outlasted two leader changes. Later others took their turn. The slowest batches spend 195 ms in the leader's build, against 22.
- **One entry node, validator-9, carried 65% of that wait** during the rejoin. The step is charged to the entry node whoever causes it, and in the second run no node had over 23%. The records cannot tell whether it was slow itself.
- **The workers are a quarter of the tail.** They used 9 cores, or 90 us per payment, and lost 5 to other guests. Without them the run would still not be valid: even its best second had a p99 of 636 ms.

## The first limit, and what stands in the way

Both limits are one busy core, while the other hosts wait for 44% of their time.

| Limit | Evidence | What would move it (estimated) |
|---|---|---|
| **The leader**, for the p99 | One partition saturated below 14,000/s [on the same kind of machines](votes-through-the-tree.md#on-one-core-machines). At 8,300/s a slower leader builds a backlog, and the next drains it slowly. | A leader that checks only its half of the signatures saves a fifth of its core. Twice the partitions, on twice the machines, halve its load. |
| **The joiner**, for the rejoin | It waits for 2% of its time, and the slowest plain copy alone takes 13.6 s. [Its profile is flat](national-scale.md#the-joiner). | A second core, or half the chains per node. On two dedicated cores [the same share took 5.3 s](eight-million-chains.md). |

[A later entry](one-busy-core.md) has the work on both.

## The small layouts did not improve

[An earlier run](version-4-on-small-machines.md) on other machines had 243 / 509 ms in the small layout. Its median batch fell from 85 to 68 ms, but the hosts now lost 12% to other guests, and a worker was 689 ms late in the worst window.
The dense layout's median batch rose from 94 to 131 ms, and its hosts waited for 29% instead of 51%. So [the shorter interval](leader-cost.md#the-interval-of-a-node-with-one-partition) and the vote tree may cost more than they gain
where two nodes share a core: each node takes its partition for the only one. [A comparison on the same machines](one-busy-core.md#two-nodes-on-each-core) did not confirm that. Both layouts miss the gate of 1 s.

## The second question

[The leader's and the joiner's cost](one-busy-core.md) have fallen on 40 and 80 machines. What remains of both limits at full size on one core per node, and does a second core make the run valid within 15 s?

## The second answer

**On machines of two cores it rejoins in 11.2 s, and the run is valid. On one core, as in the first run, it takes 25.0 s and is not valid:** the worst window's p99 fell from 4.4 s to 531 ms.
**Measured** once each at d2f1eeec, after [the work on both limits](one-busy-core.md), on two sets of 480 shared VMs with ten load workers. Each wipe came after 32 s of load. The run with paused validators was not audited.

| | Two cores | One core | One core, 10 validators paused |
|---|---|---|---|
| **Took** | **11.2** | **25.0** | **25.2** |
| Limit: a node's download at the best rate of a copy or link | 2.5 (696 MB) | 5.8 | 6.3 (748 MB) |
| Slowest plain copy | 5.2 | 11.1 | not run |
| Peers answered | 0.3 / 0.9 / 1.0 | 0.8 / 1.2 / 1.3 | 0.8 / 1.3 / 1.4 |
| State stored | 6.4 / 7.2 / 8.8 | 14.3 / 18.2 / 20.5 | 14.0 / 18.9 / 19.3 |
| Ready | 7.8 / 8.8 / 11.2 | 17.3 / 21.6 / 25.0 | 16.3 / 23.1 / 25.2 |
| Joiners while downloading: the node; network and other processes; other guests; disk; waiting, % | 58; 24; 11; 1; 7 | 56; 24; 18; 0; 1 | 57; 25; 17; 0; 1 |
| Joiners while catching up, likewise | 58; 4; 0; 1; 37 | 85; 8; 6; 0; 0 | 82; 10; 7; 0; 0 |
| Other hosts, likewise | 24; 8; 6; 1; 61 | 36; 10; 6; 1; 47 | 34; 10; 7; 1; 48 |
| Why the last was last | A slower CPU, by 2.1 s | The same, by 4.6 s | The same, by 5.4 s |
| A joiner's CPU time; peak memory | 11.0 s; 3.1 GB | 13.3 s; 3.1 GB | 13.1 s; 3.2 GB |
| Median batch; slowest 1%; limit, ms | 26; 61; 10 | 59; 131; 20 | 95; 393; 35 |
| Its build: the median; the slowest 1%, ms | 4; 10 | 10; 34 | 14; 48 |
| Settlement p50 / p99; worst window's p99, ms | 98 / 194; 274 | 222 / 445; 531 | 272 / 1,139; 1,613 |
| The workers' longest delay, ms | 51 | 112 | 118 |

**The leader is no longer the first limit, but the joiner still is.** On one core it gained only 8%, although it needs 15% less CPU time and 14% fewer bytes: the slowest of 12 machines sets the time, and the plain copy alone takes 11.1 s.
On two cores both are busy during the download, and the replay then uses little more than one. The largest step of the slowest payments is now delivery and relay, at 213 of 517 ms on one core.

These conditions favor the result:

- **The nodes were warm.** 8 s of unmeasured load, or the previous run, preceded each measurement. The first run had none, and its worst window was at its start.
- **Nearly all rows were those of genesis,** at 51 bytes. If every account had paid, a node would download [1.1 to 1.5 GB](one-busy-core.md#the-joiners-changes) instead of 0.7 (calculated).
- **The audit starts from the final state,** as it did in the first run. It checks the supply and every chain on one node per partition, and ranges on the others, but replays none of the load's batches.
  The benchmark itself compared all 100 million balances with the reported payments.

### The small layouts, again

**Measured** at d2f1eeec on the same one-core VMs, in one audited run each with two wipes, after 8 s of unmeasured load. The capacity of the small layout was not measured.

| | Small, 30,000/s | Dense, 30,000/s |
|---|---|---|
| **Took** | **4.1, 4.7** | **7.4, 7.6** |
| Limit: a node's download at its link's best second | 1.5 | 1.0 |
| Peers answered | 0.8 / 1.0 / 1.0 | 2.5 / 3.4 / 3.9 |
| State stored | 2.9 / 3.8 / 4.0 | 5.8 / 6.6 / 6.7 |
| Ready | 3.2 / 4.6 / 4.7 | 6.5 / 7.6 / 7.6 |
| Joiners while downloading: the node; network and other processes; other guests; disk; waiting, % | 38; 32; 23; 1; 6 | 22; 50; 21; 0; 7 |
| Other hosts, likewise | 26; 10; 6; 2; 57 | 22; 36; 6; 1; 35 |
| Why the last was last | Other guests, by 1.0 s | Other processes, by 0.7 s |
| Median batch; slowest 1%; limit, ms | 35; 75; 16 | 69; 198; 23 |
| Settlement p50 / p99; worst window's p99, ms | 134 / 242; 262 | 224 / 480; 554 |

Both now meet the gate of no window above 1 s, and the small one is valid. It meets the goal of a p99 of 300 ms, and misses that of 3.5 s. The dense one misses 500 ms.
Its joiners still wait 2.5 to 3.9 s for their peers. I had blamed the tunnel above 256 machines, but the small layout waits only 1 s on the same ones, so that is not the whole cause.
