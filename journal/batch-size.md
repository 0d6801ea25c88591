# One rule for the size of a batch

## Problem

With two nodes on each one-core machine, one partition fell to a quarter of its load for 20 s. Its batches took 300 to 1,100 ms whatever their size, and
only 150 of 6,000 waiting operations entered each (**taken from** a run on 480 machines).

The limit was the cost that fits a target duration, so it shrank whenever the fixed part of a batch alone exceeded the target. Three cases raised the
target: a base duration, a bare quorum, and an extrapolation from two slow batches. The base duration followed only batches without a backlog, and
the other two applied only without spare voters. A starved committee with all its members and a backlog matched none.

`TestThroughputHoldsWhileEveryBatchIsSlowWhateverItsSize` reproduces it in virtual time. A host spends 45 us on a message and 30 ns on a byte, and its
process gets slices of 20 ms after random waits of up to 250 ms.

## Options

With a constant limit under a backlog, the fixed and the variable part cannot be told apart from total durations. Something must vary, or be measured separately.

| Option | Verdict |
|---|---|
| Never go below the best recent throughput times the present duration | Not built. It grows without bound once the cost per operation has really risen. |
| Regression of duration on cost | Not built. Without a backlog, slow batches cause large ones, which gives a false slope. It needs a window of slow batches, about 6 s (estimated). |
| Every eighth batch is a small probe | Not built. It gives one noisy sample every 15 s at these durations (estimated). |
| The node's own execution time per operation | Not built. It misses a slow link and a slow voter. |
| **Take the fixed part from the commit phase** | Chosen. That phase has the messages, fsyncs and scheduling delays of a batch, and no body. Every batch gives a sample. |

## Result

Payments settled per second of 1,500 offered, **measured** in virtual time with four members, for seeds 1 to 5. A batch took 430 to 490 ms on both sides.

| Before | After |
|---|---|
| 830, 873, 775, 788, 840 | 1,511, 1,402, 1,448, 1,451, 1,510 |

The tests of a bare quorum, of slow links and of distant committees pass unchanged, without their former cases.

## Limits

- Beyond a fixed part of 250 ms, the variable part stays at one round timeout. The margin wait is in the commit phase and can depend on the size, and
  a Byzantine leader can delay a certificate, so an unbounded ratio would let either inflate batches. With a fixed part of 700 ms a full batch now takes 1.2 s, or 0.95 s in a bare quorum (calculated).
  [The review](voting-path-review.md) added that case, and a bound on the growth.
- A delay that hits only the prepare phase counts as variable, even if the size does not cause it.
