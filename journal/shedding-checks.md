# A leader's host skips the other partitions' signatures

## Problem

With [drafts](drafts.md), at 80,000 payments/s on 40 VMs of 4 cores, some leaders certified 20 to 25 batches per second and others 6 to 12 (**measured**, one run).
The slowest batches waited for the leader at every step, and not for voters. Hosts were 64 to 92% busy on average, and leading adds about one core (estimated), so a slower host saturates when it leads.
Owner signatures of other leaders' batches are 39% of a node's CPU time, or 0.85 cores (**measured**, six profiles).

## Options

| Option | Verdict |
|---|---|
| One compute slot while the node leads | Not built. That thread still gets about 0.7 cores (estimated). |
| Every voter whose checks are usually late defers them | Not built. Up to 12 would, and each lock would wait for the slowest of the other 28. |
| **A busy leader defers them until the lock is late** | Built, as `replica.shed_below_spare_cores`. At most one member per partition defers, and only while the others reach the durability margin. |

Such a node casts no prepare vote, and a commit vote needs no check. If no lock arrives within the previous batch's duration, it checks, and defers nothing for a second.
