# A test of idle reads failed on a starved machine

**Found by** a model developer: `TestReadWaitsForTheNextBatchOfAnIdlePartition` failed once at a load average of 145.

**Cause.** An idle partition certifies a batch each second, a read waits two seconds for its minimum height, and then fails with `NOT_READY`,
as documented. The test allowed no refusal, so it also required the machine to certify each batch within a second of its time.

**Measured**, with all nodes on one core: it passed 6 of 6 runs beside 40 busy processes, and failed 4 of 4 at nice 19 beside three.

**Two replacements failed**, because independent model testers found each weaker. The first accepted every refusal after two seconds, and passed although `readState`
missed one wake-up in three. The second accepted one only if a poll had not seen the batch, and so passed with a partition whose idle batches are late.
No test in real time can tell that from a starved machine.

**Fix.** The test runs four replicas, with a node's default tuning, its event loop and its API server, in the virtual time of `testing/synctest`.
It allows no refusal in 40 reads instead of 8, and requires each to return exactly the next batch within 1.5 s. It fails with each of three mutations (measured):
the original wait of 1 s, a missed wake-up in three, and one idle batch in five that comes after 2.2 s.
`TestNodeRefusesNoReadOfAnIdlePartitionBeforeItsTimeout`, which is the first replacement, keeps the case with whole nodes, sockets and files.

**Cost.** A delay of idle batches that only a real socket or disk causes fails neither test, unless it affects nearly every batch.
