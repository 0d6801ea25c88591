# Replaying a chain that was checkpointed with a large outbox took minutes and exceeded the memory limit

- **Found by** an independent model tester of the recent fixes, in a rolling upgrade. Earlier releases have it too.
- **Symptom.** With 60,000 checkpointed messages and 1,171 later batches, a restarted node stayed at batch 3 and used 1,310 MiB of its 1 GiB.
- **Cause.** A replay applies all acks of its run at once. Acks are cumulative and the deletions are buffered, so each ack visited its channel's whole backlog again.
- **Fix.** `ApplyAcks` uses only the highest ack of each channel. The resulting outbox is the same.
- **Test.** `TestCumulativeAcksVisitEachOutboxEntryOnce`, which allocated 554 MB before (measured) and now less than 8 MiB.
- **Cost** (estimated). One copy and sort of a chain's acks, if they are not in order.
