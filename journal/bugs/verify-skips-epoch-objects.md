# `archive verify` passed a store without a valid committee change

- **Found by** an independent model tester of backups.
- **How it showed.** With an epoch object truncated or deleted in the second store, the command exited 0. Recovery from that store failed, and blamed an intact segment.
- **Cause.** `LoadEpochChanges` stops at the first store with a valid copy, and nothing else read these objects.
- **Fix.** Each store's copy of every known change is verified. It may be absent only after the epoch of the store's last segment. A segment of an unknown epoch now names the epoch object, and says to keep the segment.
- **Test.** `TestEveryStoreNeedsItsOwnCommitteeChanges`.
- **Cost** (estimated). One more read for each epoch, store and partition.
