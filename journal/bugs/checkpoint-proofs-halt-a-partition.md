# Checkpoint proofs kept a partition from certifying

- **Found by** a model developer, in two race-built runs of `test/promises` with [seed 8803](../race-build-timeout.md).
- **How it showed.** After a mass wipe and a later restart, partition 1 certified at most a few batches in two minutes. In one 3 s profile, 0.29 s of the loop's 0.33 s were in checkpoint proofs.
- **Cause.** A backlog whose batches have left the log is proven from checkpoints, which reads the store on the loop. A step was bounded by 16,384 messages for each stream, and not by time.
  With slow reads, proposals waited behind it. A partition without a recent batch reports itself stale, so each destination's leader draws another provider every second.
  Each new session proves the backlog again, and no ack can shorten it without a batch. So the overload sustained itself. This code predates the previous release.
- **Fix.** After 50 ms of checkpoint proofs, all streams of the partition pause theirs for as long, and then continue in round-robin order.
- **Test.** `TestCheckpointProofsFromASlowStoreDoNotOccupyTheLoop`. Without the limit, a task waits for 7 s of simulated time, against a bound of 100 ms.
- **Cost** (estimated). A backlog is proven from checkpoints at up to half the rate, and at most 50 ms per execution of a batch. One sender's range is still proven in one piece.

## Experiments

Each held delivery in 4x2 nodes with 4 partitions, let one partition's chains send, restarted all nodes after a checkpoint and released delivery.
The table has the slowest of the payments that followed. All figures are measured, once each, on a machine with a load average above 100.

| Nodes | Senders | Without the limit | With it |
|---|---|---|---|
| Race build, 5 cores | 532 | 2.1 s | 0.6 s |
| Race build, 2 cores | 1,261, of which 547 expired in the run without the limit | 4.0 s | 2.8 s |
| Plain build, patched to sleep 5 ms for each sender's proof | 532 | **No batch for 3 minutes**, until the test ended | 2.9 s |

Only the patched build reproduced the halt. Seed 8803 itself got through all of its faults in one run without the fix and in one with it; both were then stopped, with failed comparisons of results.
So the match with the original stalls rests on the profile and on this experiment.

**The seed still fails in a race build on 5 cores.** In a complete run with the fix, every node became ready after every fault. The audit under load then timed out
reading a batch of partition 2, and 44 comparisons of an ID's results failed. Those failures were not diagnosed.
