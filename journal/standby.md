# One pass, with finished partitions on standby

## Question

On 40 machines of 4 cores a joiner took 10 to 12 s beside plain copies of 5.3 to 7.2 s. Its first pass left cores idle, and its second left the link idle.
Does one pass keep both busy, if finished partitions do not vote yet? What else limits the rate of the download?
One machine has none of the network cost of these VMs, so the smallest cluster that answers this has 8 validators, of which 7 reach the durability margin.

## What a trace showed

Measured on two sets of 8 VMs of 4 cores (7.5 core-hours), with the usual workload at 30,000 payments/s, unaudited. A temporary build logged the joiner's
download rate, CPU time and open requests every 100 ms, and changed one setting at each wipe. The sources were not paced, because seven stood in for 39.

- The link was busy from 0.2 s after the start, and the host was 85 to 90% busy throughout. **The limit is the sum of the CPU time**, of which the network outside the process is 10 s.
- In two passes, the first received 450 MB/s. The second received 250 MB/s for 2.5 s, and 0.8 s followed the last byte.
- The link carries 2.9 GB: the 2.65 GB that the benchmark counts and the plain copy sends, and 0.25 GB of log tail.
- The same work took from 10 to 19 CPU-seconds, depending on the other guests.

| First set, one run for each figure | Seconds | CPU-seconds |
|---|---|---|
| Two passes | 8.8, 9.1 | 16.8, 17.7 |
| One pass, no standby | 9.7 | 19.2 |
| One pass with standby | 9.3, 9.3; 7.6 with a short tail, beside a plain copy of 6.9 | 18.2, 18.8; 13.5 |
| The same with 48 download slots; with 12 | 8.8; 9.1 | 17.3; 17.2 |
| With 4 threads and the kernel's time slice | 9.2 | 17.7 |
| With 300 MiB of heap headroom instead of 896 | 9.6 | 19.3 |
| With 2 restore slots instead of 3 | 9.7 | 18.6 |

No setting stands out from the noise. One pass with standby equals two passes, applies to any number of joiners, and needs 250 lines less. So the second pass is deleted.

Of 16.5 sampled CPU-seconds, TLS and sockets took 2.6, hashing record pages 1.6, writing them 1.8, outcomes 2.3, rows 1.0, the tail 3.0 and the batches after the pivot 2.4.

## Changes

| Change | Its own gain |
|---|---|
| Standby | About 1 CPU-second and 0.5 s (above). With 8 validators the margin has no slack, so it often ended early. |
| The standby stays 4 s behind, and catches up while the last partition replays on one core | Estimated 0.2 s. The one run without it took 7.2 s, against 6.1. |
| Outcomes that can no longer execute are indexed only for a query | The index took 1.07 CPU-seconds in the first set and 0.28 in the second, whose processors were 1.4 times as fast. The first such query waits an estimated 0.1 s. |
| The replay derives no messages from a batch whose ranges are acknowledged | Estimated 0.1 CPU-seconds |
| Without a quorum, joiners take more from the other nodes | 10.8 → 10.3 s below. In the link model, 7.9 instead of 2.8 copies of 30 come from them. |
| Joiners are the last choice for a tail | One of 30 joiners had spent 1 CPU-second on the votes of the tails that it served. |

| Second set, alternating | Before | After |
|---|---|---|
| One joiner, s | 7.1, 8.6, 7.3 | 6.2, 6.1, and 12.7 while a third of the host's time was stolen |
| Its CPU-seconds | 12.3, 14.9, 12.9 | 11.2, 10.0, 18.4 |
| Restart, s | 1.5, 1.6 | 1.7, 1.3 |
| Six joiners of eight: the median one; the last, s | 11.7, 11.5; 13.3, 18.2 | 10.3, 10.2; 13.1, 12.6 |
| The same without the extra requests at the other two | | 10.8; 12.0 |

A review found that the first query for an old outcome built its index on the event loop, at any time in the three minutes after a start: 51 ms at 5,000 payments/s in the partition, and 370 ms
at 30,000/s (measured). So that index is now built in the background, a second after the partition starts to vote. Its CPU time is moved out of the rejoin, and no longer saved.

## On 40 machines

Measured at 64ad2619 on 40 VMs of 4 cores, unaudited, with the other changes of that commit. The joiner's host lost 3% of its time to other guests.

| | Wipe 1 | Wipe 2 | Restarts |
|---|---|---|---|
| **Took, s** | **9.6** | **8.9** | **1.5, 1.6** |
| Plain copy, s | 14.8 | 11.8 | |
| Last state stored, s | 8.8 | 8.2 | |
| CPU-seconds, of which in ready partitions | 15.1, 0.3 | 14.7, 0.3 | 4.1, 0.1; 4.4, 0.2 |
| While downloading: computing; network and other processes; waiting | 37%; 36%; 22% | | |

These plain copies were twice as slow as on earlier machines, so they say little about the limit. The joiner received 329 MB/s. I have no trace that says whether its link or its sources made it wait.

## A wiped archive

It imported genesis, which took 12 s for 2 GB on these VMs, or a snapshot of up to a day ago, and then replaced that from its peers. It now waits up to 2 s for a pivot first,
and imports only without one. A snapshot within 4,096 batches of the store's end is still imported at once, and so is any snapshot after a store has failed, because the start
must then wait for that store. Process tests cover both orders. The gain is the import's duration, which I did not measure.

## Rejected

- **Smaller outcomes.** 40 of their 56 bytes are an ID and a digest, whose length is a security margin.
- **Replaying the tail before the records have arrived.** It would save an estimated 0.3 s, and nothing once a batch of the tail writes a record.
- **Deferring the votes above the pivot.** Those certificates become savepoints and delivery proofs.

## What stands in the way

The joiner's host is busy until the last byte, and 0.55 to 0.8 s follow it, in which the last partition replays its tail on one core. No remaining part of the process
exceeds a sixth of its CPU time. So the rejoin stays about a tenth slower than the plain copy, which moves a tenth fewer bytes. A source still spends 1.7 CPU-seconds per GB.
