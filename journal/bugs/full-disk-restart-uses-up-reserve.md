# A restart on a full disk used up the reserve before it pruned

**Found by.** An independent model tester of storage, and one of the leads.

**Symptom.** A restarted node downloaded a snapshot and stopped again with ENOSPC, although its log was archived. With the archive
still down, each restart filled three quarters of the reserve, until none could open the logs.

**Cause.** Fetches and restores ignored the free space, and the reserve was allocated once per start, before any pruning.

**Fix.** A replica that starts with less than twice `reserve_bytes` free appends, fetches and restores nothing until it has pruned
what the archives can release, or space is freed. It does not wait if no report could release a batch. The reserve grows again
with the free space.

**Test.** `TestStartOnAFullDiskAppendsNothingUntilSpaceIsFreed` and `TestReserveGrowsWithTheFreeSpaceAndNeverShrinks`.

**Cost.** Availability: such a node does not vote while its archives are down, although up to 128 MiB are free, [unless the quorum needs it](full-disk-restart-ignores-archives.md).

**Attempts and limits.** A larger minimum reserve was rejected on paper: any space that a restart may fill is missing at the next
one. If something other than unarchived batches fills the disk, repeated restarts still shrink the reserve.
