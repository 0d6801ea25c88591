# Measuring one voter of 40 on one machine

## Problem

With four validators a node leads a quarter of the time and checks three votes per certificate, so its profile differs from
that of a voter among 40. Forty real nodes at 30,000 payments/s need an estimated 86 cores.

## Options

| Option | Result |
|---|---|
| Record in the simulator | Not built: 40 executions on one thread, an estimated hour per recorded minute |
| Build batches and messages in the benchmark | Not built: a second leader and wire encoder, which drift from the real ones |
| Replay certified batches | Not built: a follower checks no owner signatures and logs no votes |
| One real leader among 39 consensus machines that do not execute | Chosen. The benchmark knows no wire format. |

## What failed

- With four cores the one leader was overloaded: p99 6,016 ms (measured, on a busy shared machine). With all cores, 146 ms.
- Partitions were first replayed independently. One fell 3 s behind, and the voter rejected proposals whose source
  certificates it had not seen. They now advance in steps of 250 ms.

## Result

Measured once, with the profiler on, on a shared 32-core machine: 77 us per payment over 899,007 payments and 8,915 votes.
Owner signatures took 16 us, and locks and certificates 7. Earlier profiles of voters on 40 machines had 67, 15 and 5 (from elsewhere).
