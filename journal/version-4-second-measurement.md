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
