# Version 4's executor

The figures are from `BenchmarkVoter` in `internal/ledger/v4/partition`: one thread that decodes, executes and commits every partition's batches and encodes its saves,
without signatures, evidence or I/O. Each is one run on a machine with a load average of 30 to 80, which inflates cache misses. [The engine's entry](version-4-engine.md) has a whole voter.

| Workload | Voter, us per payment | Leader's build | Allocations per payment | Saved bytes |
|---|---|---|---|---|
| Corvane, 6 partitions | 3.4 | 3.8 | 0.06 | 84 |
| Corvane, 24 partitions | 4.9 | 6.1 | 0.32 | 83 |
| 8 million random IDs in one partition, all cold | 8.4 and 11.5 | 7.3 and 9.4 | 0.03 | 307 |

The goal is 7 us with the saves' I/O. The same work took 32 us in version 3, and 2.3 us in a prototype without events, refunds, payrolls or restore (both from the earlier review).
The remaining allocations are per batch. In the Corvane run, hashing is about a quarter of the time, and most of the rest is cache misses: the schedule's map 10%, the manifest 9%, the index
of a sender's messages 7%. In the cold run the manifest's memory latency is a third. I stopped there, because owner signatures take 10 to 15 us.

## Choices

Only the chosen options were built.

**An overlay, not an undo log.** Changing rows in place would let a leader build the next batch before the certificate. But readers and saves need the committed version, and several proposals of one height
can exist. A row is 168 bytes, so an execution copies it. Each part has the same shape: a reusable update, and a commit. Building ahead would need updates of updates.

**The leader executes its own batch as a voter.** `Build` only chooses the inputs and what each does. The voter's code then derives all other fields, and sets them instead of comparing. The chain rules
run twice, which with the sorting makes a build about a tenth dearer than a voter's pass. In return every derived field is computed in one place, and a leader cannot propose what it would reject.

**Passes, not one loop.** Rows are prefetched for the whole batch, and digests, state hashes and leaves are each hashed together, so the 16 lanes stay full.

**Decide, then apply.** A rule first says what an input would do. The leader can then leave it out for lack of room or for backpressure, without a rollback.

**Rules outside the chains read no chain.** Arrivals, order, backpressure, outcomes and records are checked for excluded chains too. The property test stops, refuses, repairs and restores chains
at random, and requires equal headers on every node.

**The outcome index has a table for each 10 s of ID timestamps**, and not of execution time. An ID can execute up to a minute before or after its timestamp, so a lookup by execution time would probe up to
13 tables. By ID it probes one, insertions stay in the cache, and expiry drops whole tables. An outcome takes 56 bytes. I expected its restore to cost 40 ns, and measured 147 before any tuning.

**When to checkpoint.** A block is flagged if its chain has been uncovered for two thirds of the interval, or has had no block for a whole one. I first meant to call a chain quiet if its last block is
before `replay_from`. That feeds back: once all blocks are flagged, `replay_from` is the present, and every chain looks quiet forever.

## What the review found

[The independent review](version-4-review.md) found that I had stopped a relay's whole block at the first message that must wait, that forwards could grow a full stream, and that nodes
with the same gap could certify an incomplete record. My property test passed with all three, because it checks safety with at least one complete node, and liveness only without limits.
