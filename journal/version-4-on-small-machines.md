# Version 4 on 480 small machines

## The question

With one core per node, 0e0bb7a's leaders worked while its voters idled, and with two nodes per machine one partition collapsed for 20 s. The proposal tree, the batch sizer and the leader choice have changed since,
and were checked only in virtual time. Do those changes hold on real one-core VMs, during a wipe and at four times the peak? Each partition needs 40 separate machines, so nothing smaller than the small layout answers that.

## The answer

Measured at 1977cb38 on 480 VMs of one core and one of 8, in 14 minutes with their start (113 core-hours). 0e0bb7a did not run on these machines; [its figures](where-the-time-goes.md) are from others. The rejoins were audited.
Three figures are the seconds at which half, 90% and all of the joiner's nodes had finished, in the slowest wipe.

| | One node each, 12 partitions | Two nodes each, 24 partitions | 120,000/s for 25 s, one node each |
|---|---|---|---|
| **Took** | **5.1, 5.9, 5.9** | **9.0, 8.2** | |
| Limit: a node's download at its best second | 1.5 | 1.3 | |
| Plain copy | 4.1, 3.4, 3.0 | not run | |
| Peers answered | 1.0 / 1.2 / 1.3 | 3.1 / 4.6 / 4.8 | |
| State stored | 3.0 / 4.3 / 5.5 | 6.3 / 8.1 / 8.4 | |
| Ready | 3.5 / 4.9 / 5.9 | 6.7 / 8.6 / 9.0 | |
| Joiners' hosts while downloading: the node; network and other processes; other guests; waiting | 40%; 32%; 21%; 6% | 23%; 52%; 19%; 6% | |
| Other hosts waiting | 62% | 51% | 62% |
| Median batch; its limit, ms | 85; 17 | 94; 17 | 124; 19 |
| Settlement p50 / p99; worst window's p99, ms | 243 / 509; 557 | 502 / 5,325; 6,861 | 438 / 1,830; 2,099 |

- **The last joiners were slower machines**, by about 1 s.
- **The leader is still the limit.** Of a batch's 85 ms, its interval takes 21, and the leader's certificate write 12, because its one core sends first. Its voters wait for 62% of their time.
- **The dense layout's tail is not explained.** The load generator's VM lost 196 CPU-seconds to other guests and submitted up to 5.3 s late, which is most of that p99. During the two rejoins the p99 was 1.9 and 1.1 s, and the
  slowest 1% of batches in the slower one took 349 ms. So no partition collapsed then, but the run cannot show the gate of 1 s. It needs a generator on several machines.
