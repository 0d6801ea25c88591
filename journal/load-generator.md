# Load generator and benchmarks

## Problem

A generator that waits for answers slows down with the network and hides the pauses that a rejoin or a leader
change causes. It must also be cheap enough to offer 80,000 payments/s, and replay traces whose payments depend on
each other's funds.

## Decisions

- **Payment i is a function of the seed and i**, due at i / rate. Goroutines and machines take disjoint indexes, so
  the workload does not depend on their number. Arrivals are evenly spaced; Poisson arrivals were not built.
- **The worst window slides.** One histogram per second merges into every 10 s window, and across machines. Fixed
  windows can split one pause in two and pass both halves (`TestWorstWindowSpansFixedBoundaries`).
- **Results are not verified by default.** A verifying client fetches a proof for each debit and credit. The audit
  checks the history against certified batches afterwards instead.
- **History is JSON lines**, so that any tool can check it and files merge by concatenation.
- **The disk baseline is a plain write with one fsync**, after the load. It is a lower bound on a copy, so the ratio
  to it is the stricter one. Run during the load, it would delay the validators' fsyncs.

## Cost of the history

Measured: generator CPU per payment, `cairn load --rate 15000 --duration 5s`, alternating, against 4 local
validators with 50,000 chains, on a shared 32-core machine at a load average of 30 to 60.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No history | 71 us | 74 us | 67 us |
| History and sampled reads | 80 us | 78 us | 81 us |

The history costs about 9 us, too little for a binary format. These short runs expand a new key for about half the
payments (estimated). At this cost 80,000 payments/s needs over 6 generator cores (estimated). Low rates cost more
per payment: 244 us at 2,000/s in one `bench rejoin` run (measured, status polling included).

## Order within a trace

| Option | Result |
|---|---|
| Submit on schedule; hold later payments only after a decline | Rejected by reasoning: a small later payment can spend the funds of an earlier one, which is then declined for ever (`TestTraceHoldsLaterPaymentsBehindDeclinedOne`). |
| One payment in flight per sender | Correct, but 4,000 payments from one merchant take about 200 s at 50 ms each (estimated). |
| Overlap while a lower bound on the balance covers them (chosen) | Those 4,000 payments settled in 0.6 s (measured, one run). It costs one read when a sender has a queue. |

## A worker of the national run

Those workers took 90 us per payment. One of six, with 8 clients, 12 partitions and 16,700 payments/s over loopback, takes 54 to 60 us here (**measured** with `perf`, on a busy machine):

| Sending and receiving messages | Signing | Go's scheduler | Choosing, building and queueing a payment | Handling results |
|---|---|---|---|---|
| 15 | 14 | 7 | 11 | 4 |

I expected one large waste, and found two small ones. A stream with only credit queries had no flush interval: with one, the worker makes 3,555 and 3,596 writes a second instead of 4,126 and 3,890, and its CPU time is within the noise.
The table of a shard's senders took 2 us in cache misses, and is now a bit set (gain not measured). The rest is signatures and per-message costs of HTTP/2, so a large run needs more workers.
