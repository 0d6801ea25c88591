# `archive verify` reported a working store as behind

- **Found by** a model that ran the process tests on two overloaded cores. `TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost` failed once: the store "lacks batch 591", which was 39 s older than the log's last batch.
- **Cause.** The command listed each store, then opened the log, and compared those two moments. If the running archive advanced by more than the upload margin between them, the store seemed behind.
  If the archive uploaded and evicted a batch between them, the error was "the log starts at batch".
- **Not proven.** The test's store was in memory, so it is unknown whether that run had this race, or whether the starved uploads were really 39 s late. In that case the error was right.
- **Fix.** Once the last batch is fixed, each store that ends below it is listed again. A store that is really behind still fails.
- **Test.** `TestVerifyArchiveAcceptsUploadsThatFollowItsFirstListing` shows both messages without the fix.
- **Cost.** One more listing and one more segment read for each partition and store (estimated).
- **Rejected by reasoning.** Opening the log first leaves the same race between two stores.
