# Bulk transfers on slow links

**Problem.** A joiner behind 8 Mbit/s never finished. It requested 24 chunks and one run of batches per partition, 4 MiB each,
with a timeout of 1 s. Each timeout requested the same bytes again, and the repeats filled the link. After 20 passes over the peers
the node reported that no peer had the batch.

## Options

| Option | Verdict |
|---|---|
| Longer fixed timeouts | A silent peer then costs that long on every link. Not built. |
| A request size for each source | It ranks the sources for free. But a subtree of 2 MiB cannot shrink without another round for its branch page, and 24 of them are 80 s of queue at 5 Mbit/s (estimated). Not built. |
| Double the timeout after each expiry | One batch of 8 MiB takes 13 s at 5 Mbit/s, so four or five copies would share the link (estimated). Not built. |
| Responses in fragments | It shows progress without help from the transport, but copies each response once more. Not built. |
| **A window for the node, scaled by response time, and timeouts that repeat while bytes arrive** | Built. The transport counts the bytes of incomplete payloads for each peer. |

The window follows the delay, not an estimate of the rate: a shaper's burst makes the first response look fast, and growth of at most
four times per round trip bounds that error. The median for the timeout has one sample per source, so that one source which
answers just before each timeout cannot raise it.

## Results

**Measured** in virtual time by `go test ./internal/replica -run SlowLink -v`. The link shares its rate equally between connections, as
TCP does, but has no slow start and no loss. Each transfer takes the link 20 s. Figures are the time from the start until the node serves, over that.

| Transfer | 5 Mbit/s, 2 ms | 5 Mbit/s, 200 ms | 20 Mbit/s, 2 ms | 20 Mbit/s, 200 ms |
|---|---|---|---|---|
| Snapshots of 4 chains | 1.03 | 1.24 | 1.02 | 1.10 |
| Snapshots of 1,000 chains | 1.05 | 1.13 | 1.02 | 1.11 |
| Batches of 64 KiB | 1.02 | 1.16 | 1.03 | 1.24 |
| Batches of 4 MiB | 1.01 | 1.07 | 1.01 | 1.10 |

The link carried at most 1.05 times the data. Without the repeated timeouts, batches of 4 MiB took up to 1.48 times as long and 1.43 times the bytes.
With a window of 96 MiB too, no snapshot finished within 1.5. A refill of the log uses the same timeouts, with requests of a fixed size.

**What failed.** The first rule against a false halt skipped a pass in which a request had timed out with some data received. At 60 kbit/s the
repeated responses shared the link so thinly that most requests saw none. A pass now counts only if no bulk data arrived from any peer.
A faulty peer can thus suppress that report, but not the node's staleness.

## Real TCP

**The promise did not hold at 200 ms.** `test/measurements/slow_link.sh` runs 7 real validators with 4 partitions and 1,000 chains in two network
namespaces. A relay between TUN devices has the rate, the delay and a queue of 100 ms; a proxy would have hidden slow start and loss from TCP. Figures are the time from the
wipe until the node is ready, over the 20 s that the link needs for the records alone. All are **measured**, three wipes each, on a shared machine with a load average of 35 to 80 on 32 cores.

| Link | Before | Before, without any padding | After | Six plain TCP connections |
|---|---|---|---|---|
| 5 Mbit/s, 200 ms, CUBIC | 3.38, 4.58, 3.20 | 2.10, 2.14, 2.09 | **1.40, 1.47, 1.39** | 1.13, 1.16, 1.16 |
| 20 Mbit/s, 200 ms, CUBIC | 2.24, 2.30, 2.10 | 2.14, 2.19, 1.78 | **1.36, 1.36, 1.30** | 1.15, 1.21, 1.35 |
| 5 Mbit/s, 200 ms, BBR | 2.77, 3.34, 2.80 | | **1.39, 1.46, 1.42** | |
| 20 Mbit/s, 200 ms, BBR | 1.74, 2.08, 1.78 | | **1.39, 1.33, 1.40** | |
| 5 Mbit/s, 2 ms, CUBIC | 1.32, 1.34, 1.58 | | **1.18, 1.22, 1.23** | |
| 100 Mbit/s, 80 ms, CUBIC | 3.72, 1.67, 1.43 | | **1.23, 1.18, 1.19** | 1.19, 1.20, 1.30 |
| 5 Mbit/s, 200 ms, CUBIC, 20 payments/s | 5.20, 3.73, 3.90 | | 2.08, 1.96, 1.84 | |
| 20 Mbit/s, 200 ms, CUBIC, 100 payments/s | 3.26, 2.36, 2.44 | | 1.67, 1.54, 1.52 | |

`/readyz`, polled five times a second, reported no halt in any run of the "After" column. Less the link's time for the payments' bytes, the last two rows
are 1.57, 1.40, 1.30 and 1.50, 1.36, 1.33 (estimated from the link's counters).

**One further series of the final code missed 1.5.** It ran eight networks at once on four busy cores. In the order of the rows, its worst runs were 1.84, 1.98,
1.75, 1.44, 1.42, 2.75, 2.36 and 2.12. The probable cause is the relay: one that waits for a core sends bursts and drops them. That series had no plain TCP beside it, but in an
earlier one, with the relay at normal priority, plain TCP took up to 1.86. The 100 Mbit/s "Before" cell was disturbed too.

| Cause | Change | Gain by itself, at 5 and at 20 Mbit/s |
|---|---|---|
| Every voter sent the joiner 1 MiB of [padding](three-regions.md), and got as much. The link carried 2.4 times the records. | Padding waits while the two nodes exchange bulk data. | The table's first two columns, approximately |
| One connection needs over a second for a subtree of 600 KB, even on an idle link. The window took that for congestion and fell to 64 KiB, which left one request in flight for 15 s. | A distant node fetches smaller subtrees. | 2.01 and 2.23 to 1.42 and 1.49; 1.54 and 1.68 to 1.53 and 1.58 |
| With eight chunks for six sources, a connection was idle for a round trip after most chunks (inferred). | A distant node has sixteen. | Medians of 1.47 to 1.39; 1.36 to 1.26 |
| Later partitions got no slot for their manifests and heads until the earlier ones had finished. | The last chunk of a round has priority on a distant node. | Medians of 1.47 to 1.39; 1.34 to 1.26 |

Counting a large item as an eighth of the window gained nothing once subtrees were small, and was dropped.

Ending the padding at the first retransmission gained nothing for a restore (1.36, 1.52, 1.44 and 1.29, 1.29, 1.30), so it was dropped too. **That was wrong.** A plain restart
has no bulk traffic. Behind 1 Mbit/s, which gives each of six peers about what 5 Mbit/s gives each of 39, padding filled the link for all of 80 s. The node was ready after 40 s and not
steadily in one run, and never in the other. Padding now ends after three lost segments: the node was ready within 10 s in both runs, and stayed so. The table predates this change.
With it, the first two rows were 1.39, 1.44, 1.37 and 1.26, 1.29, 1.30. At 1 Mbit/s, below the promise, two restores took 3.11 and 2.18 and reported no halt.

About 3 s pass in handshakes and short rounds before the link is full, and headers and idle consensus add 15 to 20% at 5 Mbit/s.

**Not shown.** A long catch-up by batches and a refill were not measured over real TCP. Nor was a link whose queue is too long to drop padding.

## Serving

A late batch used to drop the pace to 8 MiB/s per core even on an idle node, where the delay had another cause. The pace now falls with the
spare CPU time, and a node that applies no batches does not pace at all. Neither change was timed.

## A small memory limit

A restore of 600 MB with `memory_limit` at 128 MiB (134 MB) peaked at 146 and 163 MB. We blamed the 24 chunks in flight, but with two it still peaked at 151 and 152 MB.
The executable takes 33 MB, for which the runtime's 85% left no room. With that subtracted, and the store's buffers scaled, it peaks at 130 and 131 MB (all **measured**).

## Under load

**The link carried every batch twice.** A restoring member received each proposal, discarded it, and fetched its batch. A load that took half of the link left nothing for the download.

| Option | Verdict |
|---|---|
| Keep the proposals | A partition that waits for its restore slot would store batches that its pivot makes useless. Not built. |
| **Ask the peers to pause them** | Built. It also saves the senders a third of their copies while 13 of 40 restore (estimated). |

**Measured** in virtual time, with values that take half of the link before their framing. Figures are the time until the node is ready, over the time of the snapshots at the other half.
Each row adds to the one above.

| Change | 5 Mbit/s, 2 ms | 5 Mbit/s, 200 ms | 20 Mbit/s, 2 ms | 20 Mbit/s, 200 ms |
|---|---|---|---|---|
| None | over 1.5 | over 1.5 | over 1.5 | over 1.5 |
| The pause, and a buffer of 128 batches for its end | 1.29 | over 1.5 | 1.18 | over 1.5 |
| Fetches of 15 round trips instead of 5 | 1.29 | over 1.5 | 1.18 | over 1.5 |
| A proposal outlasts a higher certificate | 1.29 | 1.47 | 1.10 | 1.33 |

The longer fetches were a wrong guess for this case. They stay because an idle catch-up of small batches at 200 ms fell from up to 1.24 to at most 1.14. A trace showed the cause: during the last fetch, the leader's connection
lagged, other members reported a higher certificate first, and the node discarded the proposals below it. It fetched those too, which kept the link congested.

On real TCP (**measured**, three wipes each), with the time over that of the records at the link's *full* rate:

| Link and payments/s | Before | With the pause | Also without votes, locks and most certificates | Share of the load | Final code, over the time at the spare rate |
|---|---|---|---|---|---|
| 5 Mbit/s, 200 ms, 20 | 1.93, 1.82, 1.78 | 2.93, 1.84, 1.75 | 1.70, 1.69, 1.61 | 0.39 | 1.04, 1.03, 0.98 |
| 20 Mbit/s, 200 ms, 100 | 1.48, 1.50, 1.44 | 1.45, 1.43, 1.38 | 1.44, 1.45, 1.52 | 0.23 | 1.11, 1.12, 1.17 |
| 20 Mbit/s, 80 ms, 2,500 | | | 2.19, 1.60, 3.29 | 0.49 | 1.12, 0.82, **1.68** |
| 200 Mbit/s, 80 ms, 30,000 | over 3 in each | 2.05, 1.87, 1.89 | | not measured | |

The first two columns alternated on a separate machine, whose host took the most CPU time from the run with 2.93. The third is from a shared machine with a load average near 100.
The ratios count only the records. The run with 1.68 was the last of its network, and also fetched a tail of up to 30 s of load and the state of some 200,000 payments. We did not separate those bytes, so it counts as a miss.
