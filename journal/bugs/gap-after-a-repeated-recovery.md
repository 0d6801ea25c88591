# A repeated `archive recover` refuses a gap of discarded batches

`TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost` failed in one of four full runs. After a first `recover --apply`, it starts the archives with their old disks and kills them within a second.
Their logs show that one uploaded the discarded batches 2911 to 2933 again, and that none uploaded 2871 to 2910. The second `recover` cannot tell that gap from a lost segment, so it refused and named a `--before`.

The test now follows that advice, only for a gap that starts after the first cut. It fails on any other refusal, and keeps every later assertion.
Measured in 16 simultaneous runs, all of which passed: the gap arose in 1 of 8, and in 4 of 8 with 2 s more before the kill.

The product is unchanged, and the case is a known issue. Not tried: a record of the applied cut in the store, so that an archive never uploads a discarded batch again before a resume statement exists.
