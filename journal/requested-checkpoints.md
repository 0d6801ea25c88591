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

## Real processes

The model has no store and no CPU. [On 40 machines](late-pivot.md#on-40-machines) the full rate raised p99 from about 325 ms to between 464 and 672 ms. Three things allowed that:

- The rate ignored the spare CPU time. It is now limited to a quarter of it, at 12 us per checkpoint (estimated from 0.7 of a core at the full rate).
- The feedback tolerated batches of about 1.7 times the usual duration, and now about 1.35.
- Only the leader saw a request. The others took the slower batches for the usual ones, so each new leader tolerated more.

We did not lower `maxPassesPerInterval`, which would also slow down a network with idle cores. The three changes were not timed separately.

**Measured** by `test/measurements/checkpoints.sh`, alternately: settlement p99 while a client repeats `chain checkpoint --all` for 20 s, over that of the 15 s before.

| Setting | Before | After |
|---|---|---|
| 15,000 payments/s on 8 cores, with a share of 15% | 2.67, 1.40, 1.59 | **2.60**, 0.64, 1.22 |
| 4,000 payments/s on 4 shared cores, with the final 25% | 1.75, 1.51, 1.90 | 1.28, 1.08, 1.28 |

The first row ran beside other measurements, and the host took the most CPU time from the run with 2.60. Its p50 rose by only 1.2, against 1.5 to 2.4 before, so that is probably noise. It was not repeated.

## What remains

**On a busy network a request now takes nearly as long as the schedule:** `chain checkpoint --all` took 15 to 20 s in the second row, against 3.1 to 3.7 s. A late pivot's tail is longer
for the same reason. Requests by ID and a joiner's notices share the limit, but were not measured on real processes.
