# One event loop per partition, and one log per partition

**Problem.** The same replica code has to run in a node at 80,000 payments/s and in a seeded, single-threaded
simulator. It also has to persist before it sends, and to start from a current, old or empty disk by one path.

**Options for concurrency** (reasoned, not built).

| Option | Why not |
|---|---|
| A goroutine per chain worker, with channels | Not reproducible from a seed, and 250,000 goroutines for chains that are idle 99% of the time. |
| Goroutines under `testing/synctest` | Virtual time, but the Go scheduler's order is not seedable. |
| One loop per partition, with `Offload` and `RunParallel` | Chosen. The simulator runs offloaded work at a random later time and parallel work in order. |

The cost is callback style in start-up code, and that page reads block a partition's loop.

**One log per partition, not per node.** A shared log would merge the fsyncs of all partitions: estimated 600 per
second become about 300. It would also tie pruning to the slowest partition, and mix a restored partition's old
tail with live records. Separate logs make reset, pruning and moving a partition independent.

**Apply after the certificate's fsync.** The next height could start one fsync (2 ms, taken from earlier measurements)
earlier if the ledger applied first and reads waited separately. With a 40 ms batch interval that fsync is not on
the critical path, so the simpler order stays.

**Fetched runs check one certificate.** A 40 s tail of 8 partitions has about 8,000 batches. At 0.7 ms each that is
5.6 s of CPU (estimated), so a joiner checks the votes of the last batch of each response and parent hashes for the
rest. Its log can then hold certificates with bad votes, so delivery verifies a logged certificate before it uses it
as a proof, and archives verify every one.

**The floor certificate.** A restore over an old disk resets the log. A crash just after that would leave a node
that is flagged intact but has no certificate to show in a fence answer. The reset therefore first stores the highest
known certificate beside the voting state, and the node neither votes nor serves until it has applied that height.

**Giving up a log.** A node that is far behind restores faster than it replays, but a reset drops batches that no
archive may have yet. It restores by choice only if its log is archived, and otherwise only when no peer can extend it.
