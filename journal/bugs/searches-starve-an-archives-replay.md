# Searches kept an archive from catching up

**Found by** a model tester's race build of the promise check, [seed 8803](../race-build-timeout.md).

**Cause.** One client's history reads could use all of an archive's threads. After an outage, clients look up their backlog just when the archive has to replay its own.

**Fix.** While a partition of an archive replays more than 0.5 s of batches, each client's reads run one at a time.

**Test.** `TestLaggingArchiveRunsOneReadForEachClient` covers the limit, with a scripted lag.

**Measured** on a shared machine, with plain builds run alternately. Four validators carried an offered load of 10,000 payments/s. The archive had four threads on one core,
and was paused for 12 s. Then 16 callers kept looking up a payroll of 5,000 legs on it.

| | Time until the archive was ready |
|---|---|
| No lookups | 6.6 s |
| Before | 28.5, 16.3 and 37.1 s |
| After | 6.1, 5.6 and 5.5 s |

**Cost** (estimated). Meanwhile, a client's lookups have one thread instead of all. Many clients together can still occupy them all.

## Seed 8803 still fails

Race builds on five shared cores, at load averages of 60 to 145. The seed and the schedule were unchanged. These runs show no gain, because the archive kept up without the fix too.

| Build | Result |
|---|---|
| Before; moved to other cores midway | Every node became ready after each fault. 199 comparisons of an ID's results failed, and the audit timed out while listing chains. |
| After | 74 comparisons failed. After the rollback of one validator and a kill of all nodes, one partition certified nothing for two minutes. |
| After, second run | 18 comparisons failed. After a mass wipe and a full disk, the same partition certified a batch so rarely that its nodes were stale for two minutes. |

**The cause of those stalls was not established.** In the first, all four members were "waiting to pass the signing fence". Their voting states show about seven rounds in that time, and
their traces no vote. Two minutes are far too long for seven rounds. A plain build, started on a copy of the disks without load, certified the batch within a second.

In the second, one member's profile of 3 s is a lead. Nearly all of the time that it attributes to the event loops is in `delivery.(*stream).proveSender`, which reads
outbox pages from the store for a checkpoint proof. A race build makes those reads expensive. No test shows this yet.
