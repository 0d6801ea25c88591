# A repeated `archive recover` refuses a gap of discarded batches

`TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost` failed in one of four full runs. After a first `recover --apply`, it starts the archives with their old disks and kills them within a second.
Their logs show that one uploaded the discarded batches 2911 to 2933 again, and that none uploaded 2871 to 2910. The second `recover` cannot tell that gap from a lost segment, so it refused and named a `--before`.

Measured in 16 simultaneous runs: the gap arose in 1 of 8, and in 4 of 8 with 2 s more before the kill.

**This is an open defect of the product.** The test is right and unchanged, so it fails whenever the gap arises.

| Option | Result |
|---|---|
| The test follows the `--before` advice | It passed, but a review found it less strict: that time is exclusive and applies to every partition, so the cut can be lower than the first. Replaced. |
| After such a refusal only, the test deletes the uploaded segments | It passed 9 of 9 runs with the gap, and the second cut was never lower than the first, so that remedy works. A review found the test weaker, because it tolerates a refusal. Undone. |
| A record of the applied cut in the store, so that no archive uploads a discarded batch again | Not tried. It is the likely fix. |
