# A wipe was granted to a node that could not report its unhosted log

**Found by** an independent model tester of the operator's tools.

**Symptom.** Nodes that could not open their data directories were wiped with the only copy of a moved partition's history. Five of six receipts were lost.

**Cause.** The check needed either the warning about unhosted data or no status, and such a node gives a status without that warning.

**Fix.** A status without partitions counts as no status. No other attempt was made.

**Test.** `TestWipeKeepsTheLogOfAMovedPartition`, whose safe case had an empty status and now has one with another partition.

**Cost.** None.
