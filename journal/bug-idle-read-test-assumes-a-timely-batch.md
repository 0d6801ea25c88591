# A test assumed that an idle partition's batch is never a second late

**Found by** a model developer: `TestReadWaitsForTheNextBatchOfAnIdlePartition` failed once at a load average of 145.

**Cause.** The test was wrong. An idle partition certifies a batch each second, a read waits two seconds for its minimum height, and then fails with `NOT_READY`,
as documented. The test allowed no refusal, so it also required the machine to certify each batch within a second.

**Fix.** The test still needs seven reads that each wait for a whole interval. It accepts `NOT_READY` after the documented two seconds only if
a concurrent poll of the same node has not seen the requested batch in that time, and earlier only from a stale node whose last known batch is older than that.

**A first replacement was too weak.** It accepted every refusal after two seconds. An independent model tester showed that it passed although `readState` missed one wake-up in three.
With the poll, that mutation fails 3 of 3 runs, and the unchanged code passes 3 of 3 (measured). The table is for the first replacement.

**Measured**, with all nodes on one core:

| Set-up | Old test | New test |
|---|---|---|
| 40 busy processes on the core | Passed 6 of 6 | Not run |
| 3 busy processes, and the test at nice 19 | Failed 4 of 4, with the reported message | Passed 4 of 4; the first had refusals after 2.4 s and 2.2 s |
| A wait of 1 s, which is the bug that the test is for; no starvation | Not run | Failed |
