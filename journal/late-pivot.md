# The late pivot

**Problem.** On 40 machines a wiped validator took 12 to 15 s and 29 to 36 s of CPU time, against 6 to 7 s for a plain copy. A prototype's
profile (taken from its report, at half scale and doubled) showed where an aged network's 44 CPU-seconds went: 19 to the batches certified
*after* the pivots, 9 to the tail below them and to loading heads again, and only 10 to downloading, hashing and storing.

## Options

The first six rows are the prototype's **measurements**: median CPU-seconds on an aged network, against 44 to 45.

| Option | CPU-seconds | Verdict |
|---|---|---|
| Two pivots, with all heads under both | 51 | Dropped: the second pivot's tail is as long as the first's. |
| Replay by chain above the pivot | 36 | Left to the ledger. |
| Two pivots with summaries, heads in memory, replay by chain | 28 | |
| The same with requested savepoints | 33 | No gain by itself. |
| **The same with requested checkpoints** | **19** | Built. |
| Checkpoints every 5 s at all times | 48 | Dropped: 14% more CPU time on every validator. |
| Transfer of current states instead of the tail | about 1 less (estimated) | Dropped: the state hash omits the outbox. |

What differs from the prototype:

- It kept an inventory of every chain, and compared children during verification. The planner already reuses local keys and lists the others for deletion, so the
  first pass now keeps only the sorted roots. Unchanged roots are skipped, and the pages below the others become local keys.
- It asked for checkpoints during the whole download. A 16 GB state or a slow link would make every validator pay for minutes. The joiner now estimates
  the time left, and asks during the last 8 s. Peers have a budget, and a late batch suspends the work.
- Its joiners could not serve each other: 30 took 19.7 instead of 16.6 s. Serving a first pass was rejected, because many joiners at once leave the
  sources no CPU time for extra checkpoints, and without a quorum no pivot ages. They make one pass, as before.
- The ledger takes all verified heads when it opens. With a tail of 3 s most chains are not in it, and would otherwise be read from the store while the node votes.

## Results

**Measured** at half scale: 4 validators, 125,000 chains, 1 GB, 15,000 payments/s, aged 15 minutes, snapshots paced to 195 MB/s, and a joiner
pinned to two cores. The variants alternated on one network. The machine had a load average of 35 to 53 on 32 cores, so the times are mostly noise.

| Variant | CPU-seconds | Of them in user mode | Peak memory, MB | Seconds |
|---|---|---|---|---|
| One pass | 25.0, 19.0, 17.6 | 15.3, 13.0, 11.9 | 1,769, 1,464, 1,450 | 15.2, 11.0, 11.7 |
| With heads passed in memory | 18.0, 14.8, 13.2 | 13.0, 9.9, 7.5 | 1,477, 1,325, 1,252 | 11.1, 9.7, 9.3 |
| With the late pivot too | 9.8, 12.8, 15.6 | 7.2, 6.9, 8.4 | 1,085, 1,089, 1,017 | 8.7, 11.5, 12.9 |

The tails fell from about 450 batches to 47. The worst second's p99 was 244 and 486 ms during the first two late rejoins, and up to 739 ms during the others.
The load had ended during the third.

Later series on the same network compare one pass with the late pivot, both with heads in memory. Each had a newer ledger.

| Load average | Variant | CPU-seconds | Seconds |
|---|---|---|---|
| 47 to 90 | One pass | 19.9, 13.7, 16.1 | 14.8, 8.5, 10.7 |
| | Late pivot (the load had ended in the third) | 14.2, 11.9, 11.4 | 14.0, 11.6, 9.0 |
| 55 to 88 | One pass | 20.0, 20.3, 19.3 | 14.5, 18.2, 15.7 |
| | Late pivot without requests to peers | 16.2, 28.2, 21.2 | 18.3, 29.5, 18.8 |
| | Late pivot | 15.3, 16.1, 23.3 | 17.7, 17.8, 21.3 |
| 25 to 73 | One pass | 20.8, 18.2, 19.5 | 12.0, 12.2, 15.0 |
| | **Late pivot, as built** | **14.2, 13.9, 13.3** | 11.1, 14.7, 12.3 |
| | Restart with a current disk | 9.7, 19.5, 13.8 | 5.2, 12.3, 10.7 |

So the late pivot saves about 30% of the joiner's CPU time. **A gain in time is not shown.** The pace alone allows 6.8 s, and the three sources were
short of CPU time, so they served more slowly whenever the extra checkpoints made their batches late. Separate machines must decide that, and the cost in p99.

`BenchmarkMassRestore` takes 16.8 virtual seconds, against 16.5 [before](rejoin-cpu.md), because many joiners make one pass.

## On 40 machines

**Measured** on 40 VMs of 4 cores at 30,000 payments/s with 40 clients, aged 15 minutes, at 8330536. One validator was wiped six times, and the variant
alternated. All 6,937,843 payments were credited and the audit passed.

| Variant | Seconds | CPU-seconds | Peak memory, GB | Settlement p50 / p99 meanwhile, ms |
|---|---|---|---|---|
| Late pivot | 12.2, 10.5, 12.6 | 24.9, 22.7, 26.2 | 3.9, 3.7, 3.8 | 197 / 563, 216 / 672, 205 / 464 |
| **One pass** | 10.2, 12.5, 12.2 | 23.8, 28.6, 28.8 | 3.6, 3.5, 3.8 | 139 / 328, 162 / 331, 130 / 317 |

**The design's guess was wrong for these machines.** The late pivot gained no time, and its checkpoints alone made the run invalid. The first passes
took under 5 s, so the first late pivots were chosen before the checkpoints had covered every chain: their tails still had 400 to 600 batches, and only the last
partition's had 40. To wait for them would idle the link. So the default now applies it only to nodes of at most 2 cores, where it saved 30% of the CPU time, and to distant ones.

## What failed

- Once the joiner's requests had shortened the tails, its remaining partitions took the network for idle and made one pass. They now follow the first.
- With two restore slots the link was idle while partitions planned, committed and replayed. A two-pass download frees its slot earlier. This was not timed by itself.
- At first only a batch above the target duration (200 ms) suspended the checkpoints. In one run the worst second's p99 rose from about 120 to 643 ms, against 233
  during one pass. Their rate now halves after any batch that takes 1.5 times the usual. The machine was too noisy to show the effect: the worst seconds of the last series were
  649, 595 and 401 ms with the late pivot, and 175, 902 and 783 ms with one pass.
- With 640 MB the download ended after 2 s, and five of six tails still had 1,800 to 2,800 batches. The smallest state for two passes rose from 512 MiB to 1 GiB.
- The plan allocated 770 MB for 125,000 chains, in slices that grew by doubling. It now reuses them. This was not timed by itself.

## What remains

A restart cannot use a late pivot. In one profile of its first 6 s, loading heads took 26%, replaying the tail 23% and indexing it 14%, and a third of its
whole CPU time was in the kernel. A restart that fetched the heads of a late pivot instead, and trusted its own records, would skip most of that, but must
not reuse a page that it has not read.

## Fault tests

Faulty sources were tested only from the summaries and from the heads on, and the joiner's states were compared with an archive's at two moments. The tests below
replace `TestLatePivotSurvivesFaultySources`, and keep its faults and assertions. They found no bug. Each failed with a deliberate one (**measured**):

| Deliberate bug | Failed test |
|---|---|
| A summary's state hash is not checked | `TestSummaryMustBeExactlyThatOfItsManifestEntry` |
| The first pass does not verify summaries, has no timeout, or drops invalid items | `TestLatePivotSurvivesAFaultySourceOfEachRequest` |
| It ignores a failed write | `TestFailedWriteInEitherPassIsReportedAndCommitsNothing` |
| It chooses no other pivot | `TestFirstPassWhosePivotExpiresEndsWithTheNextPivot`, `TestLatePivotOutlastsAnOutageOfAllSourcesAtEachRequest` |
| The second pass skips records that have changed | `TestStatesEqualTheArchivesAfterACrashInEachStageOfALatePivot` |
