# A wrong manifest page was only logged

- **Found by** an independent model tester of the known issues.
- **How it showed.** A manifest page changed under a running node, with a valid block checksum. Every scrub logged `invalid page` and skipped the remaining chains.
- **Cause.** Only chains had a repair.
- **Fix.** The replica fetches the manifest of its latest savepoint from its peers, and keeps serving meanwhile. The next scrub checks the skipped chains.
- **Test.** `TestScrubRepairsAWrongManifestPage`.
- **Cost** (estimated). Pages that a new savepoint replaces during the repair can stay on disk until the next restore.
- **Rejected.** The first attempt closed the ledger and restored the partition. That stops a node without peers, and makes an archive execute from genesis.
