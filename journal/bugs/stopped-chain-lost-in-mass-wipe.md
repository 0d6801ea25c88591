# A chain that was stopped on the survivor was lost in a mass wipe

**Found by** an independent model tester of consensus.

**Symptom.** One save failed on one of four validators. Over two minutes later the other three lost their disks. All four then
refused the chain permanently, although the survivor's log started at batch 1.

**Cause.** One field had two jobs. To let the log be pruned, savepoints stored `ReplayFrom = 0` for the stopped chain. That also
erased the height to replay from, whether or not anything was ever pruned.

**Fix.** A savepoint always stores the real height. Releasing the log is a decision in memory that affects only `RetentionFloor`,
and a restart replays whatever the log still has. For a savepoint of an earlier release without the height, the replay starts
after the stored checkpoint.

That alone leaves the same loss with `prune_without_archive`, where the released batches have no other copy. Such a node now never
releases the batches of a stopped chain. With archives, only batches that they hold are pruned, as before.

**Tests.** `TestSurvivorOfMassWipeRebuildsItsStoppedChain`, with and without pruning, and `TestChainIsReplayedFromSavepointWithoutItsReplayHeight`.
All failed without the fix. `TestStoppedChainPinsTheLogOnlyWithoutAQuorum` required the unsafe pruning; it now makes the same assertions with an archive.

**Cost** (not measured). With `prune_without_archive`, the log of a node with a stopped chain grows until its restart. A restart
replays a long log where it used to fetch the chain.

See also [missing reports](missing-report-counts-as-running-chain.md) and [restores](restore-deletes-last-copy-of-chain.md).
