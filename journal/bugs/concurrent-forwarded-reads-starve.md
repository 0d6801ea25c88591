# Concurrent forwarded reads of a large block starve each other: the first report

**Found by** an independent model tester of the fixes that [charge forwarded responses](forwarded-blocks-charged-after-decoding.md). It is a regression of those.

**Symptom.** 28 calls of one client read a block of 9,000 legs through a node with a `memory_limit` of 512 MiB, and retry after `OVERLOADED`. Under one per second
is answered, against 72 in f5c4ce1 (measured by the tester). No answer is wrong.

**Cause**, by reading. Each call holds a first charge, and then part of its message, while it waits for the rest. Those holdings can exceed the half of the budget
in which a large charge must fit, so none grows.

**Options at that time.** Dropping the first charge would leave the partial ones. Letting each client's oldest call always grow should work, but changes
the shares of every budget. The charges were kept, because without them one client takes the node above `memory_limit`.

**[Fixed later](forwarded-reads-starve-each-other.md).** `TestGrowingReservationsDoNotWaitForEachOther` has replaced the tester's script.
