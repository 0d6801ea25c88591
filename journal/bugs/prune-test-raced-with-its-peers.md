# The test of an offline prune raced with the pruning of the peers

- **Found by** a model that ran the process tests on two overloaded cores. In `TestInspectAndPruneWorkOnAFullDisk`, the pruned validator restored from peers after its restart.
- **Cause.** The test is wrong. Its archive lets the running validators prune too, and they save every 500 ms. A validator whose next batch they have pruned, or that is three checkpoint intervals behind, rightly restores.
- **Change.** The network needs two archives, and one stays down until the validator is ready. Only the offline prune accepts a single copy. The assertions are unchanged.
- **Measured.** With the restart delayed by 12 batches, the old test failed in 8 of 15 runs, and the new one in none of 15. A first try with two runs of the old test passed.
