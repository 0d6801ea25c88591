# A test of idle reads fails on a starved machine

**Found by** a model developer: `TestReadWaitsForTheNextBatchOfAnIdlePartition` failed once at a load average of 145.

**Cause.** An idle partition certifies a batch each second, a read waits two seconds for its minimum height, and then fails with `NOT_READY`,
as documented. The test allows no refusal, so it also requires the machine to certify each batch within a second of its time.

**Measured**, with all nodes on one core: it passed 6 of 6 runs beside 40 busy processes, and failed 4 of 4 at nice 19 beside three.

**Two replacements failed**, because independent model testers found each weaker. The first accepted every refusal after two seconds, and passed although `readState`
missed one wake-up in three. The second accepted one only if a poll had not seen the batch, and so passed with a partition whose idle batches are late.
No test can tell that from a starved machine, so the test is unchanged.
