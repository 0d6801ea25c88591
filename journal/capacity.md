# 100,000 payments per second on 40 machines

## The question

Where do the median and the slowest batches spend their time from 80,000 to 100,000 payments/s, once the load generator has its own machines? Do fewer partitions or shedding change that?
A quorum of 27 on uneven hosts sets the tail, so the smallest cluster that answers this is the large layout.

All runs on 40 machines were **measured** with two load workers of 8 cores, once each and without an audit, on three sets of VMs (75 core-hours). Compare figures only within a table.

## Where the time goes

| ms | 896094bf at 90,000/s: median | Slowest 1% | With the changes below at 100,000/s: median | Slowest 1% |
|---|---|---|---|---|
| Batch interval and build | 8.2 | 82.3 | 4.8 | 32.4 |
| Transfer, the voter's build and its signatures | 17.8 | 44.2 | 9.1 | 12.1 |
| The voters' two writes | 5.9 | 7.5 | 3.3 | 3.5 |
| Votes to the leader | 4.5 | 47.8 | 3.9 | 27.9 |
| Lock and margin | 8.6 | 17.7 | 5.0 | 7.5 |
| The leader's write and apply | 5.5 | 36.4 | 4.1 | 17.9 |
| **Batch**; its limit | **50.5**; 13.6 | **236** | **30.1**; 10.0 | **101** |
| **Payment**; its limit | **225**; 39 | **1,243** | **124**; 29 | **367** |
| Worst window's p99 | 1,299 in 35 s | | **422 in 120 s** | |
| Hosts, %: computing; network and other processes; other guests; disk; waiting | 55; 9; 9; 1; 26 | | 50; 11; 7; 2; 31 | |
| CPU time per payment and validator, us | 24 | | 20 | |

The right half is from the third set, and also has the cheaper signature checks and voters of that time. The slowest batches wait for their leader at every step.
In the left half, the first five seconds had a p99 of 1.0 to 1.8 s, and the others mostly 0.35 to 0.55 s. So there were two problems.

| Third set, 90,000/s from an idle start, in this order | All changes | None of this entry's | All but the comparison with other partitions | All |
|---|---|---|---|---|
| Median batch; slowest 1%, ms | 24; 77 | 29; 141 | 31; 102 | 27; 90 |
| Settlement p50 / p99, ms | 100 / 298 | 122 / 506 | 124 / 306 | 119 / 315 |
| Worst window's p99 | 362 | 726 | 390 | 338 |
| The first three seconds' p99 | 470, 247, 371 | 934, 1,478, 534 | 550, 239, 255 | 1,971, 1,740, 729 |

The last start had a p50 of 130 to 163 ms. Its few slow payments waited for admission, and I did not find out why.

## The first seconds: page faults

A second load on the same processes had no slow start. In profiles of the first two seconds, a quarter of a slow leader's time was in `memmove`, `memclr` and the allocator, and its host had 2 to 8% idle time.
The heap grew from 1 to 3.3 GB in seven seconds. Each first touch of a huge page stops a build or a commit, and a leader allocates most.

| Option | Verdict |
|---|---|
| A lower `GCPercent` after a start, as during a rejoin | Not built. Collections would start with the load, and each one slows a leader too. |
| Allocate, touch and free the memory at the start | Not built. The runtime returns it once the node is idle. |
| **`MADV_POPULATE_WRITE` on the heap's addresses, with a quarter of the spare cores** | Built. It changes no content, and is repeated after the runtime has returned memory. |

**Measured** on an idle machine with 7 validators of 4 cores and the Corvane past, at 80,000/s for 9 s, alternately:

| | Before | Resident up to the heap's goal |
|---|---|---|
| Settlement p50, ms | 902, 146, 157 | 79, 81, 73 |
| Settlement p99, ms | 1,869, 522, 746 | 301, 288, 274 |
| Resident memory when idle; after the load, GB | 0.95; 2.4 | 1.3; 2.7 |

The goal itself doubled under that load, so the node now covers twice the goal, and at most 40% of its Go memory. The price is memory: a node with 200,000 chains and a limit of 2 GiB held 760 MB instead of 370 to 440, idle or not (measured in a review).

## Leaders

| Change | Why | Its own gain |
|---|---|---|
| 12 threads instead of 6 on 4 cores | Six builds and three signature jobs occupied every thread, and Go then polls the network only every 10 ms. | With 7 validators at 90,000/s, the p99 was 669, 232 and 227 ms before, and 194, 213 and 194 after. The 669 was the machine's first run, and probably page faults. Two pairs on 40 machines showed no difference. |
| Members report their load to each new leader at once | It knew none for up to a second, and an unknown load ranked as fit. So a slow leader often named another. | Not measured alone |
| The least loaded member leads, from a group that is disjoint from the other partitions' | Hosts that had 35% idle time as voters certified 22 to 30 batches a second, and those with 20% about 12. Three partitions once named one host for a slot. | With the previous row and without shedding, 8 and 5 of the last 14 seconds had a p99 under 500 ms in two runs on the second set, against 4 and 3 before. Suggestive only. |
| Busy hosts and other partitions' leaders forward last | One forwarder delays five or six voters. | Not measured alone |
| A leader compares itself with the node's other partitions | After slow predecessors, one kept 7 to 10 batches a second for 7 s beside partitions with 14 to 19. | Within the noise of the table above. In `term_history_test.go` it hands over after 8 batches instead of never. A review showed that a partition with heavier work then handed over for ever, so three slow terms now end the comparison. |
| Shedding from 0.5 spare cores instead of 0.8, and also on a saturated voter whose checks end after the lock | See below | Not measured alone |
| Drafts with parked messages | The rotation over senders follows the latest certified take. Only a node that has just opened its inbox differs, and it requests the body. | Not measured; it is that of [drafts](drafts.md). |

## What failed, and wrong guesses

- **Shedding at 0.8 spare cores was a loss.** That is the median host, so nearly every leader shed, and each lock needed 27 of the other 34. The median batch took 50.5 ms with it and 41.4 without on the first set,
  and 73.5, 64.6 and 69.3 against 56.6 and 58.8 on the second. Without it, mediocre hosts saturated when they led, so it stays as a last resort.
- **Signature checks on threads of low priority** only moved the wait. With 7 validators, nice 10 gave a p99 of 182, 213 and 213 ms, and `SCHED_IDLE` 310, 218 and 269, against 194, 213 and 194 with more threads alone.
  Another process can also starve such a thread while the collector waits for it. Not kept.
- **Fewer partitions.** On the first set, 4 had a p50 of 165 ms and a worst window of 998, 6 had 226 and 1,299, and 3 had 302 and 2,445. So 4 may suit 4 cores better. Rejoins were not measured with 4, and the layout stays.
- **On the second set, my first changes looked worse than none**: a worst window of 2.7 s against 1.0 at 80,000/s. Each variant started on new processes, so page faults decided that window. Those profiles showed the cause.
- I took the slow start for cold key caches and a small batch limit. The limit needs three batches to grow (calculated).

## What stands in the way

- **The batch takes three times its limit, and a payment four batches.** Building the next batch during the vote would save about 4 ms of 30, and [close each batch earlier](drafts.md#options). Delivering before the
  source's log write would save about 4 ms of 124, and needs a change of the cut check. Both are estimates, and neither was built: the windows that failed had other causes.
- **Crowded hosts.** The second set lost 14% of its time to other guests, and a quarter of its hosts over 25%. There, before the heap was resident, even the later seconds at 80,000/s had a p99 near 500 ms.
- **A cycle needs 27 leaders of 40.** In the run of 120 s each partition had 29 to 34 terms, so it included the slower hosts.
- **The run of 120 s did not repeat.** Audited runs at 100,000/s on other sets had worst windows of 1,702 and 595 ms, and in a third a load worker stalled. So 100,000/s is at the limit, and not a safe capacity.
- **A slow leader keeps its term for four batches**: two are not judged, the third is, and the fourth names the successor. With 13 joiners at 30,000/s, one partition certified one batch a second for 3 s
  after its failover, and the p99 reached 2.6 s (**measured**, one set of three). Those payments waited for one member, whose host was the busiest and lost only 4% to other guests.
  Judging a first batch that takes over a round timeout would halve the wait (estimated). It is not built, because it could cause a series of handovers where every leader is that slow.
