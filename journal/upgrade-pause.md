# The pause of the upgrade

## Problem

The change from version 3 to 4 paused payments for 15.4 s on 40 VMs of 4 cores, against a gate of 15 s, and with only 15 minutes of channels. The aim was half of that.
`test/measurements/upgrade.sh` prints the pause, which is the longest settlement. All networks have 250,000 chains in 6 partitions, 30,000 payments/s and 9 million retained outcomes.

## Where the time goes

Measured on 40 VMs with 2 GB of records, one run each, on different hosts. No payment expired. Times are seconds after the submission.

| | f96b0bb7 | 64ad2619 |
|---|---|---|
| First and last partition drained | 3.1, 5.1 | 2.8, 3.6 |
| First and fifth partition with a batch of version 4 | 9.0, 10.3 | 6.2, 6.7 |
| One replica's save and conversion: median, 90%, last | not recorded | 1.4, 2.1, 3.2 |
| p99 of the run's settlements | 11.2 | 7.0 |
| **Pause** | **15.4** | **10.0** |

The last node converted 1.2 to 1.7 s after the 27th. Its clients then also wait for it to catch up, which probably is the tail from 7 to 10 s. That was not traced.
The limit is about 2.5 s on these VMs (estimated): 200,000 checkpoints and their saves at 25 us, and 5 CPU-seconds of conversion, on 4 cores.

On an idle machine, with 4 validators on 4 cores each and 200 MB of records, alternately (measured): 10.4, 7.1 and 7.0 s at 74463205, and 5.1, 5.2 and 4.9 s at 60ffd3e4.
A second series gave 10.6, 7.9 and 7.6 s, against 4.8, 6.0 and 5.7 s at 63da1dfa, so the changes after 60ffd3e4 show no gain there.
**The pause fell by 28% on that machine and by 35% on the VMs, and not by half.**

## Changes

CPU times are from profiles of one validator on 4 cores of a busy machine, one run each. The whole pause took 18 CPU-seconds there before.

| Change | Gain by itself |
|---|---|
| Convert the chains that the ledger has in memory, instead of reading and hashing their heads | 4.2 to 1.5 CPU-seconds, and 5.6 to 1.7 with six hours of channels (measured) |
| Allocate each segment once, and find its batch by index instead of in a map | 0.95 to 0.5 CPU-seconds (measured) |
| Count a drain's checkpoints in the batch size | Its batches had no cost, so the limit fell to its minimum of 512 checkpoints. They now have 2,048 (measured). This is probably most of the drain's gain on the VMs. |
| A drain's checkpoints move no channels and drop no outcomes | With six hours of channels, the moves took 0.2 CPU-seconds and Pebble's compactions 2.2, against 0 and 0.1 (measured). It needs a header flag, because a replay from before a trust root has no epoch record. |
| A sweep reads no chain for an operation that the drain holds | At most 0.5 CPU-seconds on a leader's event loop (estimated). It still reads them during the conversion. |

No step of the pause reads or writes a cold channel any more, except for the messages in flight when it starts.
With six hours, two single runs at a load average of 30 and 50 gave 7.6 s before and 7.9 s after, and 25 and 22 CPU-seconds. Page faults dominated the second, so they show no gain in wall time.

## A week of channels

Version 3 generates at most a day, so `test/measurements/aged-upgrade.sh` gives that day seven times the mean rate. It ran at full size, with 4 validators of 6 cores each on one idle machine of 32 cores and 128 GB, whose page cache held the stores.

| Seconds, measured | 627c6790 | 6991504b |
|---|---|---|
| From the draining epoch to the next | 3.2 | 3.3 |
| From then to the first and the last converted partition | 1.4, 2.4 | 0.9, 1.9 |
| **Pause** | at most 10.5 | **6.1** |
| Longest settlement of the whole run | 10.5 | 24.3 |

Each validator had 3.7 GB, and each run credited all 2,250,000 payments. The longest settlement of the second run was in its fourth second, half a minute before the submission: version 3 cannot take 30,000 payments/s
at once with cold caches and that many channels. The script had reported that as the pause, so it now leaves out the warm-up. The first run kept no figures for its later seconds.

## Not kept, or not built

| Option | Why not |
|---|---|
| Prefetch across buckets in the outcome index | It helps only a synthetic past, whose outcomes are ordered by chain. `BenchmarkLoad` took 91 ns per outcome instead of 74 (one run each). |
| Checkpoint at full speed for some seconds before the drain | It could save 2.5 s on the VMs (estimated), but needs a spare core, which version 3 does not leave there. |
| Carry over only the outcomes of the operation lifetime | A fifth of the work, but retries would lose their answers within the retention. |
| Convert from the state instead of a drained savepoint | It would remove the checkpoints, but changes the rule of `drained_since`, the audit and the recovery. |

I expected the outcomes and the channels to dominate. The larger parts were reading heads that were already in memory, and a batch limit that had collapsed.

## Faults

- **Only a switch's certificate survives** (seeds 15 and 75). Every fence answer named an epoch that nobody could prove, so none counted. Such an answer now counts, like one that arrives after
  the change is known, and the partition demands a resume statement.
- **At most f members run a chain.** The upgrade then halted that partition until they restarted. My first fix consulted the members' reports of unavailable chains, and failed its test: all saves fail
  at the same instant, before any report. The leader now needs f + 1 positive notices that every chain is saved, and otherwise cancels the drain. A chain that stops after the decision still halts it.
- **Memory.** `committee submit` estimates 400 bytes per chain and 80 per outcome, from each node's mean rate since its start. It does not include the conversion's temporary memory.
- **Byzantine leaders after the upgrade** get their partition from a copy of an honest disk. 360 seeds with ordinary faults, 30 of each disaster and 100 with a forging leader found no defect of the product.
