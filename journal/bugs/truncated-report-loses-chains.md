# Stopped chains beyond the 16,384 of a report were lost

**Found by** an independent model tester that followed up leads from reading the code.

**Symptom.** The saves of 20,002 chains failed on all four validators. After two minutes and a restart, 3,618 of them were refused everywhere.

**Cause.** A report lists at most 16,384 unavailable chains. The others counted as running, so each node
[erased the height to replay them from](stopped-chain-lost-in-mass-wipe.md).

**Fix.** The height is never erased. A full list shows nothing about the chains after its last one, like a
[missing report](missing-report-counts-as-running-chain.md), so their batches are not pruned either. The message format is unchanged.

**Test.** `TestOnlyCurrentAndCompleteReportsShowAChainRunning`. It fails without the check of the list's length.

**Cost.** None.
