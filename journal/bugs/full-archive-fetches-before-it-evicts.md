# An archive that restarted on a full disk fetched before it evicted

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** One history store was down until both archives had filled their disks. After its return, each restart fetched the backlog into the
  released reserve and stopped with ENOSPC, having evicted nothing. After a few restarts the log could not be opened.
- **Cause.** The wait after a start on a full disk covered only validators. An archive evicts a batch only after it has read it back from every store,
  which takes longer than the fetch.
- **Fix.** Until it has first caught up, an archive with a nearly full disk stores no batch while its log has batches above `cache_size` that it can
  evict without a new batch (`GetReleaseTarget`). That excludes the unsealed segment and the batches that a savepoint needs, so the wait ends.
- **Tests.** `TestArchiveOnAFullDiskEvictsBeforeItFetches`, `TestReleaseTargetNeedsNoFurtherBatch`.
- **Cost.** Such an archive is not ready while one of its stores is down, until that returns or space is freed. Before, it ran until it had used
  at most three times `storage.reserve_bytes` (estimated).
- **Not changed.** `cairn prune` still refuses an archive, so a disk that earlier restarts have left without any free space needs to be enlarged or wiped.
