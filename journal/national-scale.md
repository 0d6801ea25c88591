# Preparing a network of 100 million chains

## The question

A run on 480 one-core machines costs 8 core-hours a minute. What stops it from starting quickly, from staying within 4 GiB, and from being audited?
Every figure here is **measured** once on a shared 32-core machine at a load average of 35 to 70, unless it says otherwise.

| 100 million chains in 12 partitions | Before (estimated) | Now |
|---|---|---|
| `deploy generate` | 8 CPU-minutes | 176 CPU-s, 50 s on 8 cores, 9.3 GB |
| A node's first start | 60 s here | 31 s |
| Listing every balance | 23 GB of answers | 4.7 GB (calculated), 24 s |
| The audit, with 1.2 million payments | 60 GB | 45 s, 95 CPU-s, 13.6 GB |

The last three rows are from one validator of 12 nodes. Forty validators add 12 million compared states, or 0.8 GB (calculated).

## The audit

| Option | Verdict |
|---|---|
| One partition after another | Not built. The supply needs one cut of all partitions, and their batches are matched in one replay. |
| A smaller model for each chain | Not built. Maps and pointers would still take over 200 bytes. |
| **Keep a chain only in its listed pages until something could disagree about it** | Chosen. A read, a differing page or a replayed block loads it, and the old checks then run unchanged. |

A page that is out of order is now a violation, because the lookups rely on that order. An audit from genesis still needs about 700 bytes for each chain, so a benchmark above 2^24 chains audits from state.

## The start

- Skipping the accounts of other partitions before their owners are looked up removed most of the iteration. About half of a first start is now the 2^20 owner keys (estimated).
  Fewer keys would fit the node's key cache of 240,000, and flatter the signature checks.
- **A late start.** Outcomes expire by their certified timestamps, so no flag can move them afterwards. A past that ends hours ahead never expires: the state is then too large by the
  load so far, about 40 MB a minute for each node (calculated), and never too small. So the network can be generated before the machines exist.
- **3500MB was too little.** The live heap is 2.3 GB, of which the rows are 1.4, and admission stops at 2.47. The run uses 3900MB. The resident peak was 2.8 GB.

## The joiner

One of four validators, pinned to one core, with 8.3 million chains at 8,300 payments/s: 7.6 and 8.7 CPU-s for 800 MB. Both runs held a p99 under 250 ms.

| Share of its CPU time | |
|---|---|
| Decoding entries, and encoding their preimages | 25% |
| SHA-256 of states, leaves and the manifest | 13% |
| Writing the files, to memory here | 12% |
| Rows and their index | 10% |
| Outcomes | 5% |
| Socket and TLS | 6% |
| The tail and the batches after the pivot | 9% |
| The runtime's monitor thread | 6% |

Building the index shard by shard lowered `BenchmarkLoad` of `rows` from 0.68 to 0.72 s of user time to 0.37 to 0.46 (three alternating runs). That work now follows the last piece, which delays a joiner with spare cores by about 0.2 s at this size (estimated). Decoding no longer allocates a reader for each chain, which was 4% of the profile.
A later run needed 8.7 CPU-s again, but replayed 5,836 batches instead of 1,322, because [four one-core validators now certify 100 a second](leader-cost.md#the-interval-of-a-node-with-one-partition).
The rest is flat: decoding takes 257 ns per chain, of which hashing is a quarter, and a second decoder for ordinary accounts would save about 0.6 s (estimated). On VMs of half this speed, whose tunnel takes 4 to 5 CPU-s per GB, I expect 16 to 22 s, which misses the goal of 15.

**Wrong guess: handshakes.** On 480 machines a joiner's peers answered only after 1 to 4.8 s. Among 40 validators here, a whole rejoin of 1 MB took 0.21 to 0.24 CPU-s with its 39 handshakes (three runs).
So the rest is probably the first packets between those machines, or a status that waits for the busy core. That was not examined.

## One partition on 40 one-core machines

**Measured** once at 7130fc4b, with 8.3 million chains at 8,300 payments/s, before the vote tree became the default there. The audit passed, and **the run was not valid**.

| | |
|---|---|
| Rejoin; its limit, a plain copy of 803 MB | 25.5 s; 7.3 s |
| Peers answered; state stored; ready | 0.7; 20.5; 25.5 s |
| The joiner's core while downloading: the node; the tunnel; other guests; waiting | 57%; 26%; 16%; 1% |
| The joiner's CPU time; its peak memory | 16.1 s; 2.9 GB |
| Settlement p99 during the rejoin; in the first 10 s of load | 845 ms; 2,547 ms |
| Median batch; its limit | 103 ms; 28 ms |

The joiner is busy throughout, so my estimate of 16 to 22 s was too low, mainly by the other guests' share. One core of that speed cannot reach 15 s: the copy alone takes half of it.
[The leader](votes-through-the-tree.md#on-one-core-machines) sets the p99. More partitions would relieve both.

## The load generator

It needs 36 us per payment at a latency of 100 ms, and 51 us at 8 ms, where the client's messages are smaller. A third is the signature, and nothing else exceeds a tenth, so it was not made cheaper.
Derived accounts now share their cached keys, which cuts the preparation from 4.4 million key expansions to one million.

| Option for several machines | Verdict |
|---|---|
| Independent `cairn load` shards, merged afterwards | Exists, but a benchmark needs each result at once for its balances, receipts and backlog. |
| Start commands through the hosts' supervisors | Rejected. That would be a remote shell. |
| **Workers that take a profile and stream their results** | Chosen. Each measures latency from its own schedule, so its own lateness counts and the coordinator's does not. The history's encoding moves off the generators. |
