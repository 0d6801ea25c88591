# A slow leader excused its successor

## Problem

At 70,000 payments/s on 40 VMs, one partition certified 6 to 11 batches per second for up to 9 s at a time, while the others had about 20 (**measured**, from the timeline of
[one run](version-4-second-measurement.md)). Each such period began with a handover. At 80,000/s one leader with builds of 72 ms kept its term for 4 to 5 s, and the p99 reached 1.9 s.

A leader compared itself with the last eight batches of other leaders, and with the very last one. After a resignation those are the batches that caused it.
So a successor of up to 1.5 times *that* duration stayed for the rest of the slot (reasoned from the code; the reports do not have the estimates).

## Options

| Option | Verdict |
|---|---|
| Drop the comparison with the predecessor | Not built. [It prevents](slow-leaders.md) a series of handovers in a bare quorum and on slow links. |
| Judge the build before the proposal, and name a successor in that one | Not built. The first slow build of that leader took about 17 ms (calculated), which is within any tolerance. |
| Fit a fixed and a variable part, and compare at equal sizes | Not built. At a constant load, size and duration vary together, so the fit has no slope. |
| **With spare voters, also compare with the best of the last three terms** | Chosen. It replaces the rule for slow batches after an idle period, which is one case of it. |

## Result

**Measured** in `term_history_test.go`: after batches of 50 ms and a predecessor of 200 ms, a leader of 150 ms hands over after 6 batches, and stayed before.
After an idle period, a leader of 110 ms hands over after 11 batches instead of 12. A slowdown of every leader at a constant load causes at most three handovers, where it caused one.

The first version compared with any of the three terms. A review noted that a term of empty batches, from an idle partition or a faulty leader, then cost up to three handovers, each with a batch
without a draft. Only terms with at least half of the current throughput now count, unless there is none.

On 40 VMs at 80,000/s, with the first version, slow leaders kept their terms for 1 to 5 s (**measured**, one run). Almost half of the leaders were slow there, and a cycle needs 27 of 40, so no choice avoids them all.
