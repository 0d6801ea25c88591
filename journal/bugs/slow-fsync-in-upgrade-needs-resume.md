# A slow fsync in an upgrade made intact logs count as lost

**Found by** an independent model tester of the fix for [a hung progress file](hung-progress-file-blocks-start.md), which caused it.

**Symptom.** In the coordinated upgrade from 444d282, an fsync of `launched/` took 6 s on each validator. The network needed a resume statement.

**Cause.** One timeout covered the read and the creation of the file. Its expiry counted as a damaged record, which durably marks the log as not intact.

**Fix.** The read comes first. The write follows in the file's own call slot, so it cannot overtake a later record or block another
partition's read, and its timeout only raises `progress_record`.

**Test.** `TestSlowWriteAtTheStartDoesNotDamageARecord`.

**Cost** (computed). Slow writes delay the start by 5 s, and by 100 ms for each further partition.

**Not covered.** A read that takes over 5 s still marks the log. If that happens on all but `f` members before they have any record, a resume statement is needed.
