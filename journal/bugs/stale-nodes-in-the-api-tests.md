# The API tests fail on a saturated disk

It needs a saturated disk, and 0e0bb7a fails in the same way. The suite itself saturated it, which [a later entry](process-tests-on-a-slow-disk.md) measures and ends.

- **Symptom.** `test/clientapi` failed in two full runs on a shared machine. In the second, two tests with separate networks both failed after about 22 s,
  with `the node has applied no batch for 4s`. In the first, a stalled node refused a read although it served again, which 7ff04d29 has fixed.
- **Method.** The tests discard their nodes' logs, so the original failures left none. A build overlay kept the logs, and added two probes to the process:
  a sleep of 10 ms, and an `fsync` of one byte. The second probe includes scheduling delay.

All figures are **measured** on 32 shared cores, with other programs running.

| Conditions | Version | Duration, s | Longest sleep, ms | Longest `fsync`, ms | Result |
|---|---|---|---|---|---|
| Load average 55 to 100, 5 runs | This one | 13 to 17 | 126 to 277 | 14 to 126 | Passed |
| Load average about 90, 2 runs | 0e0bb7a | 13 and 17 | 143 and 339 | 16 and 251 | Passed |
| Beside `test/archive`, `test/benchmarks` and the next two rows | This one | 73 | 669 | 788 | 2 tests failed |
| The same, on 8 cores | This one | 46 | 836 | 902 | 3 tests failed |
| The same, on 8 other cores | 0e0bb7a | 62 | 693 | 1,195 | 3 tests failed, among them `TestAnyNodeRoutesAnyRequest` |
| Started as those runs ended | 0e0bb7a | 33 | 702 | 250 | Passed |

A run ended early where a node's shutdown took over 5 s, which was the other kind of failure.

## Cause

During the failures, some task waited for I/O 98% of the time, and an `fsync` took 200 to 500 ms for tens of seconds, while the sleep mostly took about 100 ms.
A batch needs three synchronous writes in series, a leader change needs more, and an idle partition starts one batch each second. So a node passes the 4 s of its staleness rule
and refuses reads, as documented. These tests expect an answer at the first attempt. That the original failures had this cause is **inferred** from the same message.

The package is itself a large load. It runs up to 32 networks at once, and starts about 330 nodes, where 0e0bb7a starts 280. Each node allocates a reserve of 64 MiB,
so the directories of a run take over 10 GB, and an aborted run leaves them behind.

| Suspect | Finding |
|---|---|
| The recovery rule | No log of the slow runs shows a suspension. Some nodes waited at the signing fence for the answers of peers. |
| Container sizing | `GOMAXPROCS` was 34 in both versions, and the numbers of collections were about equal. |
| More synchronous writes | One test under `strace` synchronizes the same files about equally often in both versions. |
| Added tests | 51 tests instead of 46, and 60 to 70 s of CPU time instead of 61 to 64 s. |
| Leader handovers, the client's lag checks | Not isolated. 0e0bb7a fails without today's changes to them. |

## What changed

Each start of a node forced a collection and returned the free heap to the kernel, also with huge pages off. It no longer does. Three alternating runs:

| | CPU time, s | Pauses of the collector, ms | Peak heap with garbage, GB |
|---|---|---|---|
| Before | 60, 60, 67 | 541, 552, 407 | 1.3, 1.8, 1.3 |
| After | 53, 45, 50 | 148, 66, 71 | 2.7, 2.3, 1.7 |

That leaves more margin on a busy CPU, and none on a slow disk. A longer staleness limit, retries in the tests, fewer parallel tests or a memory file system would
hide the failure by changing what is tested, so none was done.

## A panic that was not intermittent

`TestVersion4ExecutesAChainThatIsRepairedBeforeTheVote` seemed to have panicked once at random. It invents a sibling partition by appending to the replica's lists.
At 1cbbee53 it panics in its first run, because the cut check had added a second list. At 6a2105fd it does too, because the streams lack that partition.
6e574818 corrected the test, which has since passed 3,000 of 3,000 runs. A node sizes those lists from the partition count, and rejects reports of other partitions.
The stack of the original panic was not available.

## A failure on an otherwise idle machine

At e2a9a1b6, `TestAnyNodeRoutesAnyRequest` failed in a full CI run with no other load. Its first read, which one node routes to its sibling just after every node
reported ready, named no validator. The test discarded the error, so **the cause is unknown**. The package took 46 s, against under 20 s alone, beside two other packages of process tests.
That fits the slow disk above, but a sibling that is not yet reachable would look the same. It did not recur in 30 runs of the test or 5 of the package, both without the other packages.
The assertion now prints the error.
