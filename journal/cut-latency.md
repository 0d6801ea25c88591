# Where the time goes when validators are cut off

## Problem

With one of four validators cut off at 15,000 payments/s, the worst second's p99 [ranged from 768 to 2,138 ms](stale-nodes.md#failover), against a limit of 1,500.
The run of 2,138 ms had no trace. We traced five shortened runs of 240f8b6 on seven cores of a shared machine, with every batch, timeout and client session.
They had 1,024, 1,248 and 1,043 ms with 1 of 4 cut off (122, 138 and 105 after the heal), and 1,286 and 1,434 ms with 10 of 40 at 600 payments/s (640 and 902).
All figures are **measured** unless marked.

## Causes

The first 500 ms are detection, by the client and the round timer in parallel. The rest was avoidable.

| Cause | Trace | Change |
|---|---|---|
| A disconnected voter counted towards the durability margin for 1 s | Batches took 85 to 125 ms instead of 15, just when the client repeated its backlog | After an expired margin wait, a member without a vote at the last three heights stops counting |
| A round change forgot who was missing | Its batch listed 39 members as active, because it was proposed before a second wait for the same members had ended. Two more batches waited 120 ms each. | The timeout certificate's margin wait also serves as the wait for silent members |
| The client left a healthy node at its first result above 500 ms | In all three runs with 4 validators, while the backlog drained. It then repeats up to 4,096 submissions on a third node. | While results arrive, they must be slow for 2 s |
| The new leader's first batch is empty, and took a pacing token | After a kill at 40 validators, the next batch followed 133 ms later and took 48 ms | A round change refills the token bucket |

The first cause had a second effect: slow, nearly empty batches lowered the cost limit from 6,000 to 2,500, and it needed four batches to return.
The sizer was not changed. The cost of the first change is that a voter which resumes after about 0.3 to 1 s is awaited only from its next vote on.

By itself, in simulated time, the first change leaves no margin wait after the third batch, where there were four more (`TestDisconnectedVotersDelayOnlyThreeBatches`).
The second lists 30 active members instead of 39 (`TestRoundChangeWaitsOnceForDisconnectedVoters`). The changes were not timed separately on real processes.

**Wrong guesses.** The traces that we read had no inflated round timeout before the cut, and no session that opened on a disconnected node. A locked batch named the
disconnected leader again once, which cost 16 ms.

**Not built.** Shorter timeouts, because rounds on VMs take 200 ms at p99 (from elsewhere). And a timeout certificate that does not wait for the failed leader,
which would save 120 ms with four members (estimated) by giving up the margin when that leader is only slow.

## Series

Each series had three pairs, fixed beforehand, alternating on an otherwise idle 32-core AMD EPYC VM. fcb1ebe also has other changes of that day, to the ledger and to rejoining.
Every audit passed. Times are in ms.

`taskset -c 0-6 cut_and_heal.py BINARY`, unchanged. The limits are 1,500 and 500.

| Worst second's p99 | 240f8b6 | fcb1ebe |
|---|---|---|
| Cut | 1,094, 851, 1,024 | **752, 605, 643** |
| Heal | 202, 115, 117 | 96, 118, 121 |

With 40 validators, two networks ran at once. One had 20 cores and `--validators 40 --faulty 10 --faulty-cpus 5 --rate 1000 --clients 40 --chains 5000`.
The other had 12 cores and `test/measurements/failover.sh 40 600 --cores-per-node 2`.

| | Target | 240f8b6 | fcb1ebe |
|---|---|---|---|
| Cut, p99 | 1,500 | 1,037, 819, 787 | 560, 618, 851 |
| Heal, p99 | 500 | 266, 302, **6,195** | 248, 230, **547** |
| Normal p50 | 150 | 159, 148, 123 | 151, 147, 202 |
| Leader killed, slowest payment | 600 | 362, 293, 269; 306, 318, 304; 278, 589, **646** | 274, 274, 259; 259, 304, 258; **797**, 342, 288 |
| Leader paused, slowest payment | 1,200 | 797, 787, 714; 819, 752, 826; 1,056, 381, 701 | 765, 794, 717; 694, 794, 717; 1,133, 909, 902 |
| Time for which the VM's cores waited for its host, s | | 3, 2, 23 | 3, 1, 144 |

The third run of fcb1ebe misses two targets, and its host was contended. In the third run of 240f8b6, 13,102 of 56,480 payments failed, and the run took 91 s instead of 58.
The second generator still settled payments in 285 ms while all of the first one's failed. That suggests a stalled process or disk, but no logs were kept, and the cause is **not established**.

The same with 40 validators on seven cores of the shared machine, at load averages of 9 to 70, with 400 payments/s for the leader faults, and 600/s and 15 s for the cut:

| | 240f8b6 | fcb1ebe |
|---|---|---|
| Normal p50 | 240, 230, 250 | 224, 219, 208 |
| Killed, worst of three | 560, 445, 602 | 509, 534, 522 |
| Paused, worst of three | 998, 998, 979 | 890, 934, 960 |
| Cut, p99 | 2,163, 1,830, 922 | 810, 934, 1,088 |
| Heal, p99 | **4,326, 4,070, 1,133** | **2,112, 1,018, 5,811** |

## Open: many new clients in a process that is short of CPU time

Three traced runs of that last layout, without the pacing change and at a load average of up to 106, had 3,200, 1,728 and 1,427 ms at the cut, and 15.6, 9.3 and 7.2 s after the heal.
Their steady p99 was already 1 to 5 s. In the worst, batches continued. The slow payments were those of the 32 new clients, which share one process: their first sessions timed out
after 0.5 s, and later ones took up to 3.5 s to open. By reading, each session starts up to 12 hedged TLS handshakes, which then compete for the same cores. That would also explain why the first second
of 40 new clients has a p99 of 1.2 to 1.9 s on the idle machine, with either commit. A limit on concurrent handshakes was not tried.

## After the later changes to consensus

A series of three, fixed beforehand, at 2b34d71 with four validators (**measured**): the cut's p99 was 816, 550 and 771 ms, and the heal's 86, 132 and 152. All audits passed.
