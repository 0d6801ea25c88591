# Slow leaders, and the slowest members of a bare quorum

## A leader that is steadily slow

On 40 machines one leader kept its term for at least 4 s with batches of 310 to 390 ms, among others of 50 ms (**taken from** [the first table](where-the-time-goes.md)).
A leader resigned after one batch of three times the expected duration, and a batch of twice the usual size was expected to take the whole target duration of 200 ms.
At a constant load, a slow leader's batches are large *because* it is slow. So its threshold was 600 ms.

A leader now sums its excess over 1.5 times the expected duration. One sum covers both a single very slow batch and a steady slowness.

| Expected duration of a large batch | Result in `TestLeaderKeepsItsTermUntilItIsSteadilyTwiceAsSlow`, **measured** in virtual time |
|---|---|
| The target duration, as before | Batches of 89 ms instead of 40, and no handover in 10 s |
| Half of the usual duration is fixed, and half grows with the size | No handover either. A batch of twice the duration has twice the size, so its ratio is only 1.33. |
| **The usual duration, or what twice the usual throughput needs** | A handover after 0.5 to 0.6 s for five seeds, and none in the 10 s before the slowdown |

The price is one needless handover when the load rises on a partition that is nearly saturated (reasoned). The successor has then seen the slower batches.

The average under other leaders now includes the transfer and follows eight batches, which replaces the comparison with the predecessor's last batch.
The first version judged against a configured batch interval of 20 ms, and `TestOnlyASlowLeaderResigns` failed. No batch under 60 ms counts as slow now.

The two tests `TestBacklogShrinks...` ran for 20 seeds, with this and the [batch size](batch-size.md) rule (**measured** in virtual time):

| | Failed schedules of 120 | Mean capacity, payments/s |
|---|---|---|
| Before | 0 | 787 |
| After | 1 | 807 |

In that schedule the test measured a capacity of 743, where the earlier code had 611 and 660, and offered 79% of it. The backlog fell for 16 windows and then rose by 2% in one.
[The review](voting-path-review.md#the-backlog-test) traced it, and restored the comparison with the predecessor. Earlier code failed [0 to 3 of 300](leaders-that-slow-each-other.md).

## A bare quorum

| Work of a slow member | Change | Evidence |
|---|---|---|
| Leading and forwarding | Members are ranked by their absence from certificates. A bare quorum's certificates have everyone, so after about 20 batches the slowest members ranked as fit. The leader now ranks them by the order of their votes. | `TestSlowMembersOfABareQuorumNeitherForwardNorLead` failed before. Not timed. |
| Scrubs, 16 MiB/s with six partitions | The periodic log scrub waits, and the store scrub slows to a sixteenth. | Not timed |
| Serving snapshots | None. A member that delays batches beyond the target duration already serves at the [lowest rate](bare-quorum.md). | With a lower threshold all survivors would qualify, and the download would take 37 s instead of 11 (taken from that entry). |
| Compactions and saves | None. A save backlog would stop the member from applying batches. | |
