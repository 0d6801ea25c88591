# Each repetition of `archive recover --apply` discarded more payments

**Found by** an independent model tester of backup and restore. Two repetitions moved the end back by 80 ms, and 25 of 2,200 recovered payments were gone.

**Cause.** The plan cut every partition before the earliest last timestamp, because a lost batch could share it. It could not tell that the stores were cut already.

**Fix.** `protocol.FindCut` discards a batch only if it uses a message, an ack or a committee change of a lost batch. The result is the latest
consistent cut, and so its own result. `resume` [uses the same function](resume-creates-money.md).

| Option | Why not |
|---|---|
| Store the planned end and reuse it | An unsigned object in an untrusted store would declare a cut consistent. A cut by time also drops up to a second of an idle network's payments. |
| Compare the channel counters of the final states | It needs a replay of up to a day, and says only that a cut is wrong, not where to cut. |
| Search a fixed window for the sending batch | A delivery backlog older than the window would again lose a batch at each repetition. The operation ID gives an exact bound. |

These were rejected by reasoning, and not built.

**Tests.** `TestRepeatedRecoveryDiscardsNothingMore`. `TestFindCutEqualsExhaustiveSearch` compares 500 random histories with a count of every channel at every possible cut.

**Cost.** Partitions no longer end at one time, so the command prints two: `complete_before` and `time`. It reads up to one operation TTL of
earlier batches, and verifies a partition twice if the cut shortens it, which can double its duration (estimated).
