# How long a leaf waits for its forwarder

## Problem

`TestBacklogShrinksOnceAFaultEnds` and `TestOverloadKeepsMostOfTheCapacity` had failed on some seeds, but only with proposals that go through forwarders. Those seeds had a capacity of
about 830 payments/s, and the others 1,080. Counters showed why: **the leaf requested 83 to 88% of the proposals from the leader too**. It waited 30 ms from the notice, and a copy
took longer on the model's slow hosts. So the leader and the forwarder both sent it, and the load grew when the hosts were busiest. The same had been seen
[on 40 machines](leader-cost.md#the-tree), with 5,057 requests for 1,107 proposals.

## Options

**Measured** in virtual time, on seeds 400007, 400008 and 400010.

| Option | Requests per 100 proposals | Capacity, payments/s |
|---|---|---|
| Before | 88, 83, 87 | 824, 836, 832 |
| Leaders of other partitions forward last (my first guess) | 79, 81, 78 | 800, 800, 801 |
| **Wait twice the median delay of recent copies, up to 250 ms** | 15, 15, 13 | 951, 893, 931 |

The median moves by an eighth per copy, so a minority of forwarders cannot raise it. A faulty leader can, to 250 ms and for about 20 batches after its term. A first version also counted a copy that never came. `TestFaultyForwardersCauseNoTimeout` then failed,
because forwarders that drop everything lengthened every later wait.

## Result

The seeds that had failed passed before this change, because other changes had shifted their schedules. So the evidence is the distance from a failure, on 24 seeds that force the tree (**measured**):

| | Before | After |
|---|---|---|
| Failures | 0 | 0 |
| Capacity, payments/s | 788 to 917 | 892 to 1,061 |
| Three smallest falls of the backlog in 5 s, as parts of the spare capacity; 0 fails | 0.06, 0.06, 0.15 | 0.15, 0.16, 0.30 |
| Three lowest shares of the capacity under overload; below 0.8 fails | 0.83, 0.84, 0.85 | 0.91, 0.93, 0.95 |

The remaining gap to 1,080 is the forced hop, which saves nothing with four members.
