# One list of problems

## Problem

`/readyz`, `status`, `doctor`, the page and the alert rules each derived health by themselves. In an operator trial, `doctor` passed without a quorum,
and the page stayed green for 100 s at 0 payments/s.

## Options

| Option | Result |
|---|---|
| Nodes export `cairn_problem{alert}`, and every rule only reads it | The strongest agreement, but a node cannot know the network's problems, and operators could no longer tune thresholds. Not built. |
| Tools query Prometheus | Makes diagnosis depend on a service that may be absent. Not built. |
| **One derivation from the status, named after the rules** | Chosen. `test/alerts` injects the fault of each rule and requires the same name and severity from `status`, `doctor` and `/readyz`. Two rules that need a trend or a two-minute age are exempt. |

## What failed, and what the screenshots showed

- Sorting by severity alone made "Admission throttled" the headline of a full disk. Kinds now have one order, with a cause before its effects.
- A partition's outbox figures came from its highest replica, which does not count a chain that it has stopped. They now come from one that runs the most chains.
- Partitions restore in turn, so a timer per partition would call a waiting one stalled. The timer is per node.
- The page ran its survey under a lock and dated it from its start. With one paused node each survey took 2 s and was already due again, so nine
  pages waited 18 s (estimated; the limit is 15). A request now waits 250 ms for the running survey, and then gets the previous one with its age.
- The first estimate of a restore divided by a few kilobytes. There is none until 3 s have passed or half has arrived.
