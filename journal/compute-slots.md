# Scheduling a node's work on few cores

## Problem

A node checks the batches of eight partitions, and leads at most one or two. When it is briefly short of CPU time, Go shares the cores equally.
The leader's build then waits behind checks that 39 other validators also make. Its fsyncs seemed to take 50 to 100 ms, which was the wait for a
processor after the system call. Go also polls the network only while a processor is idle, or every 10 ms.

## Options

A temporary patch changed the settings on all 40 VMs every 10 s, in rotation, during one run at 30,000 payments/s. So every row has the same machines and
two or three separate windows. All figures are **measured**, in ms; settlement is the median over the row's seconds. The runs were not audited.

| 8 partitions | Batch p50 / p99 | Settlement p50 / p99 | Cores |
|---|---|---|---|
| 4 threads, no limit | 31.5 / 143 | 150 / 429 | 2.36 |
| 4 threads, 3 slots | 31.2 / 129 | 144 / 419 | 2.34 |
| 4 threads, 2 slots | 32.1 / 97 | 143 / 349 | 2.35 |
| 6 threads, 3 slots | 30.2 / 105 | 132 / 334 | 2.44 |
| **The same, signatures in groups of 48** | 29.0 / 98 | 130 / 366 | 2.41 |
| 4 threads, 3 slots, 55 ms batches | 32.3 / 114 | 151 / 378 | 2.15 |

| 4 partitions | Batch p50 / p99 | Settlement p50 / p99 | Cores |
|---|---|---|---|
| 4 threads, 3 slots | 37.6 / 133 | 170 / 438 | 1.91 |
| 6 threads, 3 slots, groups of 64 | 39.1 / 116 | 170 / 371 | 2.05 |
| The same, always through relays | 39.9 / 102 | 165 / 347 | 2.08 |
| **The same, relays from 140 KB** | 38.3 / 105 | 157 / 328 | 2.06 |

## Choice

Two more threads than cores, and slots for three quarters of the cores. A leader or a replay takes no turn. Two slots had the better tail with 4
threads, but would cap a voter at two cores. A voter that waits too long finds the batch certified and skips its signatures, so the limit also sheds load.
Relays now start at 6 MiB in all, where they shorten the batches that follow a delay.

Half the partitions save 0.4 cores, so a batch has a fixed cost of about 5 ms here, not the 2 ms that we had estimated.
