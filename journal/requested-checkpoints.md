# Limits on requested checkpoints

**Problem.** A peer that keeps requesting checkpoints must not double the settlement p99. Only a joiner's notice had a budget, and no test looked at p99.

- A request for all chains put every changed chain into the next batch, unless the previous one had taken 200 ms.
- A request by ID had no limit but the batch's 2,048, and could name unchanged chains. One peer could also fill the queue that all shared.
- Each node keeps its own account of notices. A peer that notifies only the current leader gets a new budget with every term.

## Options

| Option | Verdict |
|---|---|
| The notices' budget of time for the other requests too | Not built: a leader change renews it, and it allows 30 s of unlimited batches. |
| A minimum age, as for a late pivot | Not built: `chain checkpoint --all` would take 2.5 s on any network. |
| Drop the IDs beyond a quota, and let the sender repeat them | Not built: it repeats twice a second, so 4,096 honest requests would take two minutes (estimated). |
| **The late pivot's rate and feedback for all requests, and a budget that certified checkpoints spend** | Built. Every node computes it from the batches, so it needs no message. |

A faulty peer can spend that budget. A joiner or an operator then gets 3 passes per interval instead of 7, less what the peer requests by ID.

## Results

**Measured** in virtual time by `TestPeerThatKeepsRequestingCheckpointsCannotDoubleP99`: 500 chains, 40 payments/s, and an interval of 10 s. Virtual time has no CPU
cost, so a consensus message takes 10 us per byte instead. That is a model. Without requests, p99 is 121 ms and an interval has 406 checkpoints.

| Request, every 25 ms | Worst p99 of five intervals, before | After | Checkpoints in the fifth, before | After |
|---|---|---|---|---|
| All chains | 287 ms | 152 ms | 1,189 | 1,189 |
| Every chain by ID | 1,876 ms | 170 ms | 11,000 | 1,502 |
| Late pivot | 150 ms | 154 ms | 712 | 712 |

The quota alone lowers p99, because the worst interval is the first, while the budget lasts. It has 3,982 checkpoints by ID, which the budget then lowers to 1,502.

## What remains

The model has no store, so it says nothing about the cost of saves or of extra savepoints. [On 40 machines](late-pivot.md#on-40-machines) the full rate, which is
unchanged, raised p99 from about 325 ms to between 464 and 672 ms. So one of three runs there just doubled it, and a peer can cause that for about a minute
before the budget ends it (estimated: 8 passes, spent at 7 less 3 per 30 s). A lower `maxPassesPerInterval` is the remedy to measure.

`chain checkpoint --all` now takes up to 4.3 s where every chain has changed, and longer if batches slow down (estimated). It took 2.8 s with 250,000 chains.
