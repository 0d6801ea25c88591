# Version 4 on 40 machines, again

## The questions

[The first run](version-4-on-40-machines.md) left two questions that one machine cannot answer, because both depend on the network stack of small VMs.

1. Were the p99 spikes of 2 to 3 s the load generator's, and have its fixes removed them?
2. Where do a joiner's 32 CPU-seconds go on such a VM? A profile on one machine explained only 24 to 26.

The smallest cluster that answers them is the large layout without archives. A later run on the same layout compares the result with 0e0bb7a, alternately.

## The first answer

Measured at bf016186 on 40 VMs of 4 cores and one of 8, in 7 minutes (22 core-hours). The mean node lost 5 to 7% of its time to other guests, and the worst 61%.
The network had the past of 15 minutes. Only the run with the two wipes was audited. It is **the first valid run of the main job on separate machines** with this workload's past.

| | Wipe 1 | Wipe 2 | Restart | 30,000/s for 50 s | 80,000/s for 50 s |
|---|---|---|---|---|---|
| Took, s | 11.3 | 9.7 | 2.9 | | |
| Limit: the plain copy of 2.6 GB, s | 7.3 | 6.5 | | | |
| Last state stored, s | 10.5 | 8.8 | 1.8 | | |
| The joiner's CPU-seconds | 20.6 | 18.7 | 8.4 | | |
| Settlement p50 / p99, ms | 133 / 234 | 134 / 235 | 139 / 261 | 136 / 262 | 317 / 675 |
| Worst window's p99, ms | 357 | 357 | 322 | 294 | 714 |
| Median batch; its limit, ms | 40; 14 | | 35; 14 | 37; 14 | 70; 16 |
| CPU time per payment and validator, us | | | | 53 | 27 |
| Latest submission, ms | 67 | 67 | 24 | 25 | 237 |

1. The spikes are gone, and the generator was at most 67 ms late at 30,000/s, where it had been over a second late. These hosts were also less crowded, so the run does not separate the two causes.
2. While it downloaded, the joiner's host computed for 45% of its time, spent 30% on the network outside the process, lost 8% to other guests and waited for 15%. It received 283 MB/s, against the plain copy's 358.
   So the download is 80% of the limit's rate, and the rest is the start and the last partition's tail.

## Choices that only these machines could judge

Measured at 31fa3ffe on another set of VMs, with faster processors, in 12 minutes (37 core-hours). Each is one run without an audit, on a network of its own.

| Choice | With | Without | Decision |
|---|---|---|---|
| Records first, then late pivots: rejoin; plain copy, s | 9.6, 9.7; 7.6, 6.8 | 11.2, 9.7; 7.0, 6.1 | Kept. It also cut the CPU time in ready partitions from about 5 s to 1.8 s. |
| Signature checks at a low priority, 80,000/s: p50 / p99, ms | 166 / 376 | 163 / 426 | Deleted: within the noise |
| The proposal tree, 80,000/s | 163 / 426 | 195 / 896 | Kept |
| 9 partitions instead of 6, 80,000/s | 310 / 1,274, with a generator that lost 47 s to other guests; 261 / 1,165 at 100,000/s | 163 / 426 | 6 stay, on weak evidence |

## Where the time goes at f96b0bb7

Measured on a fifth set of VMs, in 15 minutes (43 core-hours), in this order: version 4 with three wipes, 70,000/s, 0e0bb7a with two wipes, and version 4 with the past of a year. So the versions alternated once, and not three times.
The runs of version 4 were audited. Three figures are the seconds at which half, 90% and all of the joiners had finished. The phases of one joiner are those of its slowest wipe.

| | 0e0bb7a, 1 | 1 | 1, after a year | 30, after a year |
|---|---|---|---|---|
| **Took** | **12.4, 12.3** | **11.9, 10.2, 10.1** | **7.2, 9.4** | **30.4** |
| Limit: the download at a joiner's best second | | 5.9 (2.7 GB at 449 MB/s) | 5.3 (at 508) | 7.9 (2.6 GB at 327) |
| Plain copy | not run | 7.2, 5.3, 5.3 | not run | not run |
| Last pivot chosen | | 4.9 | 3.2 | 7.9 / 10.5 / 17.9 |
| State stored | 10.5, 10.6 | 11.3 | 8.5 | 12.8 / 16.4 / 27.2 |
| Ready | as above | 11.9 | 9.4 | 13.8 / 17.1 / 30.4 |
| A joiner's CPU-seconds | 29.1, 29.2 | 17.3, 17.7, 17.5 | 11.7, 17.1 | 28 to restore, and 27 voting until the last was ready |
| Joiners while downloading: computing | | 35% | 44% | 42% |
| Network and other processes | | 22% | 31% | 29% |
| Disk; other guests | | 2%; 22% | 3%; 4% | 2%; 14% |
| Waiting | | 18% | 18% | 13% |
| Settlement p50 / p99 meanwhile, ms | 274 / 749; 216 / 458 | 138 / 259; 130 / 258; 139 / 323 | 138 / 384; 126 / 256 | 3,533 / 19,354 |

At 70,000/s the median batch took 51 ms against a limit of 14. Hosts computed for 51% of their time, lost 10% to other guests and waited for 28%. The load generator's VM lost 133 of its 960 CPU-seconds to other guests.

## What stands in the way

- **One joiner is 1.7 to 1.9 times the plain copy, and the gate of the copy plus 2 s is missed.** It receives 271 to 354 MB/s where the copy gets 370 to 500, and the second pass ends late: the last pivot is chosen after 3 to 5 s, and stored 5 to 6 s later.
  Its host waits for 18% of that time. The same joiner took 7.2 s and 11.7 CPU-seconds once, so the VM's neighbours move the result by a third. The year's runs are faster than the others only by that noise.
- **The last three of 30 joiners were slower machines.** They lost 7 to 10 s more to other guests than the median one, and the tail from 90% to the last is 13 s.
- **70,000/s is not valid for 120 s** on these hosts, although 80,000/s held for 30 s on the faster ones. A partition's steps are still serial, and a quarter of the time is idle.
- **The upgrade paused payments for up to 15.4 s**, against a gate of 15 s, and 3 to 6 s on one machine. The fifth of six partitions had converted after 10.3 s. No profile was taken.

## A run that was lost

A run of 24 minutes (71 core-hours) before this one gave no figures. One command's timeout was too short and ended the benchmark of 30 joiners, after which the next benchmark timed out too, probably because validators were still stopped.
The reports were then not copied, probably because they exceeded one machine's share of the transfer, and the machines had been returned by then. So one sender of 10,000/s, one recipient of 30,000/s, the burst and
the mix with holds remain unmeasured on these machines. Preparing it showed that `--past-load` refused more than a day, although five years were documented. That is fixed.
