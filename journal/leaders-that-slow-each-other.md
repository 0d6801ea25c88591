# Leaders that slow each other

## Problem

`TestBacklogShrinksOnceAFaultEnds` failed in [3 of 300 shifted schedules](leader-cycles.md#one-validator-that-leads-two-partitions). Message traces showed three causes.
All figures are **measured** in virtual time, with four members and two partitions. None of the changes was timed on real machines, whose hosts send to several peers at once.

| Cause | Evidence | Change |
|---|---|---|
| Healthy leaders resigned | 20 times in 629 batches. The average under other leaders omits the transfer, and needs 32 batches to follow a load. | **P:** a slow batch must also exceed the predecessor's last one by a factor |
| Two leaders blocked each other | Each proposed just before the other's lock arrived, so its commit vote, which the margin needs, waited behind its proposal. Batches took 210 ms instead of 140, for seconds. | **O:** the other leader gets the last copy. **H:** after a long wait for it, the next proposal waits 40 ms. |
| A link went cold | Two voters exchange only the poll for committee changes, to a random peer. After 3 s without one, both became leaders and lost a round. | **T:** the poll takes the peers in turn |

Our earlier guess, that a leader's vote for its own batch waits, was wrong: the delayed vote is for the other partition.

## Results

The test offers 79% of the capacity that it has just measured, so a change that raises the capacity makes it harder.

| Change | Failed runs | Capacity, payments/s: mean (range) |
|---|---|---|
| None | 0 of 150 | 744 (675 to 814) |
| The average includes the transfer | 3 of 36 | 776 (705 to 851) |
| No resignation for slowness | 5 of 36 | 838 (790 to 884) |
| P, factor 3 | 1 of 36 | 773 (714 to 827) |
| P, and the other leader gets the first copy | 0 of 36 | 716 (694 to 753) |
| P, and the order of the copies rotates | 1 of 36 | 813 (776 to 841) |
| P, O | 2 of 36 | 884 (863 to 895) |
| P, O, T | 2 of 300 | 887 (840 to 911) |
| P, O, T, and H only after a missed margin | 1 of 300 | 888 (847 to 918) |
| P, O, T, H | 0 of 300 | 891 (846 to 918) |
| The same with factor 1.5 | 0 of 300 | 886 (838 to 918) |
| The same, and a faster own batch replaces the predecessor's | 3 of 300 | 865 (770 to 912) |
| **Landed:** factor 1.5, at d53bf24 | **1 of 300** | 880 (808 to 918) |

Other work landed between the rows, and shifts the schedules. Counts of 0 to 3 in 300 do not differ significantly; what is clear is that the test now
runs at 695 payments/s instead of 590. The first copy for the other leader passes by lowering the capacity, so we rejected it.

## A test that passed because a leader resigned

P made `TestJoinerVotesPromptlyWhileABareQuorumIsSlow` fail, at 228 ms against 210. We first blamed the factor. In fact split checks began just before its
measurement, and one half needed the slow member. The leader used to resign at that point, and its successor does not split its first three batches. A leader now
suspends split checks for 3 s once a lock has waited a tenth of the round timeout for one half. The test is unchanged.

## Still open

In the remaining failure, both terms ended within 0.2 s of each other, and both leaders named the same member. The slot ended 0.5 s later, so each partition paid for two or three handovers in a second.

That is [fixed since](bugs/leaders-name-one-successor.md).
