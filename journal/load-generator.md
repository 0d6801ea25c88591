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
