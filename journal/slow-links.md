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
With a window of 96 MiB too, no snapshot finished within 1.5. Real TCP was not measured. A refill of the log uses the same timeouts, with requests of a fixed size.

**What failed.** The first rule against a false halt skipped a pass in which a request had timed out with some data received. At 60 kbit/s the
repeated responses shared the link so thinly that most requests saw none. A pass now counts only if no bulk data arrived from any peer.
A faulty peer can thus suppress that report, but not the node's staleness.

## Serving

A late batch used to drop the pace to 8 MiB/s per core even on an idle node, where the delay had another cause. The pace now falls with the
spare CPU time, and a node that applies no batches does not pace at all. Neither change was timed.

## A small memory limit

A restore of 600 MB with `memory_limit` at 128 MiB (134 MB) peaked at 146 and 163 MB. We blamed the 24 chunks in flight, but with two it still peaked at 151 and 152 MB.
The executable takes 33 MB, for which the runtime's 85% left no room. With that subtracted, and the store's buffers scaled, it peaks at 130 and 131 MB (all **measured**).
