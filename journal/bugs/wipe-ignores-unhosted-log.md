# A granted wipe deleted the only log of a moved partition

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Four validators moved a partition to new nodes before the network had archives. All four weekly wipes were granted, and 5 of 6 early payments had no receipt.
- **Cause.** The wipe check took what a validator holds from the status of its nodes, which describes only hosted partitions.
- **Fix.** A node that warns about unhosted data, or gives no status, counts as holding every batch of each partition that it does not describe.
- **Test.** `TestWipeKeepsTheLogOfAMovedPartition`.
- **Cost** (estimated). In a network that has given up old history, such a node is refused until `cairn drop` has run, even if its unhosted log is short.
- **Alternatives and limits.** Reporting the bounds of unhosted logs would be exact, but would not protect nodes of the previous release, which already send the warning. Unhosted logs are still not served.
