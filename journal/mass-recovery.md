# Latency and backlog when many validators rejoin

## Problem

On 40 VMs at 30,000 payments/s, settlement p99 was 14 to 21 s while 13 validators rejoined. After 30 had rejoined, the
backlog of 33 s took about 33 s to drain, and some payments expired.

## Method

Figures are **measured** unless marked. Seven validators were each pinned to one core, with 2 partitions, 62,500 chains and
800 MB of state in tmpfs. Wiping two leaves exactly a quorum, and wiping five leaves none. Steady CPU use was 50 to 67%, and the
worst steady second's p99 was 220 to 460 ms. The host was shared, and a core's speed changed by 1.5x within seconds.

A temporary patch switched each change at run time, so that the rows of one table alternate on one network. Every audit passed.
"Mean p99" is the mean over the seconds of a rejoin. **Nothing here has been run on 40 machines.**

## What the CPU allows

These are **estimates** from the 40 VMs. A payment costs 66 us, of which 17 are half of the signatures. An exact quorum checked
all of them, for 83 us or 2.5 cores. A VM of half the speed needs 5 of its 4 cores for that, and no certificate can do without it. Each survivor
also serves 1.1 GB at about 9 ms per MB, which is 2.3 cores at the former pace of 256 MiB/s, or 0.6 at 64 MiB/s.

Four cores settle 60,000 payments/s at 66 us. A backlog of 990,000 then takes 33 s while 30,000 more arrive each second, which is what was measured.
**Draining it in 10 s needs 31 us per payment**, or an outage of 10 s. No scheduling can replace that.

## While a quorum remains

| Two wiped, 5,000/s | Worst second's p99, ms | Mean p99, ms | Rejoin, s |
|---|---|---|---|
| Before | 1,766, 1,363, 1,907 | 759, 623, 858 | 9.4, 7.1, 13.1 |
| Signature exemptions | 662, 998, 1,856 | 353, 514, 608 | 5.5, 9.5, 16.2 |
| Exemptions and paused reads | 870, 1,075, 1,286 | 547, 516, 523 | 8.0, 9.1, 15.3 |
| **Exemptions and the busy pace** | 736, 778, 1,235 | 416, 390, 496 | 17.8, 15.5, 18.0 |
| All three | 550, 966, 467 | 321, 457, 279 | 14.6, 15.6, 14.4 |

| The same, with a busy loop on one survivor's core | Worst second's p99, ms | Mean p99, ms | Rejoin, s |
|---|---|---|---|
| Before | 1,306, 2,701, 1,408 | 603, 1,587, 530 | 9.4, 15.2, 8.2 |
| **Exemptions and the busy pace** | 544, 915, 602 | 338, 380, 268 | 16.5, 16.3, 11.3 |
| All three | 851, 669, 803 | 373, 423, 402 | 15.6, 18.7, 19.2 |

**[Exemptions](../docs/internals/consensus.md#split-signature-checks)** are the option that [we had rejected](split-signature-checks.md) because it
saves only a third. Given to the active members alone, they save half with an exact quorum, where halves cannot be used.

**Paused reads** (79a2c2a) made a source wait up to 16 ms after each 128 KiB while its compute slots were taken. A source still sent
100 MB/s, and encryption, socket writes and allocation did not pause. Added to the busy pace, they won in one table and lost in the other, so we removed them.

**[The busy pace](../docs/internals/bootstrap.md#serving)** trades rejoin time for latency. A fixed pace of the same rate took 25 to 29 s at 6,000/s.
With 27 sources of 4 cores, it allows 13 downloads of 2.2 GB in 16 s (estimated).

## A joiner's delayed votes

A joiner delayed each vote by 250 ms until all its partitions had caught up. One slow batch was enough to get such a vote, which made the joiner active. Then:

1. With it, its half was large enough for split checks, and so each lock needed it. Every batch took over 250 ms, which kept the joiner
   active and shrank the batch limit. The partition ran at about 4 batches/s on idle cores. Thirteen joiners of 40 meet this condition,
   so we infer that it was a cause of the 14 to 21 s.
2. With it, the margin was expected, and every batch paid the margin wait, which had grown to about 190 ms. Leaders resigned as slow, and each new
   one counted the joiner as active for another second.

Seven validators show both with `split_spare_voters = 0`, if a survivor is paused for 380 ms once a joiner has its first partition.

| 5,000/s, with exemptions and the busy pace | Worst second's p99, ms | Mean p99, ms |
|---|---|---|
| Before | 634, 8,346, 771, 1,235 | 355, 2,337, 328, 372 |
| Halves count a member after 3 s, and a joiner is prompt after 2 s | 1,485, 736, 1,139, 2,381 | 538, 328, 481, 751 |
| **Also prompt at once if the margin needs it** | 1,107, 826, 618, 598 | 483, 388, 296, 303 |
| Also a late joiner resigns as leader; not kept | 915, 845, 954, 765 | 423, 354, 345, 390 |

The first fix removed the collapse, which struck in one run of four, but its other runs were worse. A trace of every vote then showed the second cause.

## After a loss of quorum

| Five wiped, 7,000/s | Outage, s | Settled per second while draining | Slowest payment minus the outage, s |
|---|---|---|---|
| Before | 12.4, 15.7, 21.4 | 13,300, 15,000, 15,600 | 7.2, 10.4, 14.4 |
| Resubmissions first | 14.5, 16.4, 18.0 | 13,200, 14,300, 13,700 | 7.9, 7.0, 9.2 |
| Signature exemptions | 16.1, 15.7, 16.0 | 15,700, 13,900, 13,400 | 8.9, 14.6, 12.7 |
| Everything, with two changes that were not kept | 20.7, 18.2, 19.0 | 15,500, 15,200, 11,700 | 5.3, 9.4, 13.4 |

**No change made the drain faster.** The leaders used 85 to 100% of their cores and the other voters 55 to 70%. A leader checks every signature at admission, so
exemptions do not help it. The profiles showed no costly duplicate checks or forwards, and batches grew to 2,500 operations within 4 s. Skipping the leader's lookup of outcomes
for which no client waits, 4% of its time, gained nothing that we could measure. The first seven batches also carry 2,048 checkpoints each, which fell due in the outage.

Payments expired because the client put a refused operation at the end of its backlog, perhaps several times. After an outage of 31 s at 9,000/s, those of one
second took 17 s at the median and 52 s at p99, and 824 failed (one run, not repeated with the fix). A refused operation now goes first.

## Together

Alternating networks at 6,000/s. The later commit also has cheaper execution and replay, and forwards operations early to the next leader.
Its faster drain is probably their gain.

| | 4073b54 | 50835d2 |
|---|---|---|
| Two wiped: worst second's p99, ms | 1,933, 1,478, 902 | 746, 602, 752 |
| Two wiped: mean p99, ms | 1,034, 621, 446 | 361, 358, 378 |
| Two wiped: rejoin, s | 11.7, 10.0, 7.8 | 13.2, 15.1, 18.6 |
| Five wiped: outage, s | 16.5, 13.6, 16.8 | 15.9, 14.1, 12.7 |
| Five wiped: drain, s | 14.8, 9.6, 17.8 | 9.9, 10.0, 8.2 |
| Five wiped: slowest payment, s | 28.1, 17.0, 27.9 | 18.6, 16.0, 13.9 |

## What is left

The worst second still exceeds 500 ms. The busy pace may cost 13 joiners their target of 40 s, which they met by 6 s. A delivery
backlog that is older than its sender's log still drains through checkpoint proofs.
