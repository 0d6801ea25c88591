# Every row on separate machines, and what still limits them

[The manual](../docs/performance.md) has the runs. Figures here are **measured** unless marked.

## What went wrong in measuring

We first ran four networks of 40 and one of 7 at once, at 18e2c06. Those VMs were older, and in each network the worst lost half of its time. We ended that series early:

- Its alternating runs are void. Our schedule left the joiner behind 200 Mbit/s, so both versions timed out.
- Thirteen joiners took 64 s once, and 30 never ran.
- With one merchant at 11,900, 10,100 and 8,600/s, p99 was 2.0, 1.4 and 1.0 s, which is worse than at 30,000/s before. Five VMs then lost 36 to 56% of their time. The cause is not established,
  and the last audit did not finish.
- One of three series of reads did not end within its load.
- With two hours of channels, the first loads had windows of 5.5 and 8.4 s, and later ones at most 1.6 s. We suspect cold page caches. No profile shows it.
- Seven validators with 16 GB first settled only 21,600/s. Six of them lead, the margin needs six, and two VMs lost a third of their time.

The second series, at 2b34d71, got better VMs. We chose to run it after we saw the first, so the manual has both. Its reads failed, because we put them on the network without archives.
An unaudited run before both, aged and without archives, rejoined in 10.9 and 12.9 s with a worst window of 350 ms, and took 250 / 586 ms at 50,000/s and 43 us.
[The rules for leaders that slow each other](leaders-that-slow-each-other.md) came after it, and have not been timed alone on these VMs.

## The profile against the budget

Three profiles of 8 s from one voter during the loads of 30,000/s, scaled to the network's mean of 61 us.

| Part | us | Budget | Built, and its gain |
|---|---|---|---|
| Owner signatures | 13 | 8 | [Key cache](owner-key-cache.md). The rest is the library's field arithmetic. |
| Vote signatures | 5.5 | 2 | They follow the batch rate. Four partitions save 11% of the whole cost. |
| Execution, with decoding and checks | 19 | 9 | [In-place commit](in-place-commit.md): a tenth, and half of the allocation |
| Commit, with delivery and results | 3.4 | | |
| System calls | 5.4 | | |
| Scheduler; collector | 1.8; 1.0 | | |
| Everything else | 12 | 11 for the last four | |

## The tail

After [the handover before collections](leaders-and-collections.md), most seconds have a p99 of 230 to 350 ms. Once or twice a minute, three to five seconds have 550 to 800, and once 1,500, which makes the run invalid.
That length fits one slow leader, but these runs logged no batches. A leader resigns only for one batch above three times the usual duration, so one that is steadily twice as slow keeps its term.

## A rejoin against the hardware

In the run of 13.0 s, the six downloads ended after 2.8, 4.3, 5.7, 8.2, 9.6 and 11.7 s, and the last partition voted 1.3 s later. In the two others the host spent 1.2 to 1.3 cores in the kernel and the
tunnel, lost 0.5 to 0.7, and received 180 to 290 MB/s. Their plain copies reached 250 to 390 MB/s, with 1.8 to 2.6 cores in the kernel. So a rejoin can equal a copy only with cores to spare, or where
the network is slow, as on the first set. [The joiner's profile](joiner-cost.md) is about twice its floor, with no large part.

## What we would build next

1. Resignation for a steady slowness of about two times, tested by alternating it under one load.
2. Overlapping rounds. Settlement is three cycles, and 8 of a cycle's 37 ms are the leader's build and commit, during which the voters wait.
3. Chain slots outside the Go heap, for short collections.
4. Loading cold channels in the background after a start.
