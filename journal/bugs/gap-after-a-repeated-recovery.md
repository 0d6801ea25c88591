# A repeated `archive recover` refuses a gap of discarded batches

`TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost` failed in one of four full runs. After a first `recover --apply`, it starts the archives with their old disks and kills them within a second.
Their logs show that one uploaded the discarded batches 2911 to 2933 again, and that none uploaded 2871 to 2910. The second `recover` cannot tell that gap from a lost segment, so it refused and named a `--before`.

Measured in 16 simultaneous runs: the gap arose in 1 of 8, and in 4 of 8 with 2 s more before the kill.

The test was right. The stores did not say that they had been cut, so an archive with an old disk saw only missing objects. Its uploads ran
forward from the store's end and its scrub backward from the latest batch, and a kill between them left the gap.

| Option | Result |
|---|---|
| The test follows the `--before` advice | It passed, but a review found it less strict: that time is exclusive and applies to every partition, so the cut can be lower than the first. Replaced. |
| After such a refusal only, the test deletes the uploaded segments | It passed 9 of 9 runs with the gap, and the second cut was never lower than the first, so that remedy works. A review found the test weaker, because it tolerates a refusal. Undone. |
| A record of the applied cut that readers obey like a resume statement | Rejected without a run. It is unsigned, so a store could hide batches, and a disk that returns before the statement must still be able to continue the network. |
| A record that only stops uploads, until the archive's log has a batch from after the recovery | Chosen. No signature is needed, because a store can refuse uploads anyway. |

An upload that is in flight during `--apply` cannot be stopped, and an archive of 0e0bb7a ignores the record. So a repeated `recover` also ends at the first
gap beyond a pending cut. Its ends are then at least the first cut, which is consistent, so the second cut is never lower.

Tests: `TestArchiveUploadsNothingBeyondAPendingCut`, `TestRepeatedRecoveryAcceptsAGapBeyondTheAppliedCut`, and a new assertion in the test above.
Measured with the 2 s before the kill: 8 of 8 runs passed, four at a time.

A review found that one store's record could shorten the plan for all stores, and that its time spread to the others. A gap now counts only beyond every store's cut
(`TestCutOfOneStoreShortensNoRecovery`), and a new cut replaces the earlier ones of its store, whatever their times.
