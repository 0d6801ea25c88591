# A table that could not be opened flooded the log

**Found by.** An independent model tester of the core.

**Symptom.** While opening one table failed, the node logged up to 11,220 errors in 4 s (the tester's measurement).

**Cause.** Pebble's background tasks retry without a backoff, and the existing delay applied only to a failed engine.

**Fix.** A failed open of a table returns after 250 ms. [EMFILE is retried](descriptor-shortage-refuses-chains.md) below that.

**Test.** `TestTableThatCannotBeOpenedIsRetriedWithADelay`.

**Cost.** A read of such a table fails 250 ms later.
