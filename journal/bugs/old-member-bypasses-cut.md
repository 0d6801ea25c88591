# One stopped member's disk let the network continue from uneven ends

**Found by** an independent model tester of backup and restore. Every other disk was lost. The empty archives loaded each partition's last stored segment, the network
became ready without a statement, and 21,000 of a supply of 100,000,000 were gone.

**Cause.** One intact log, however old, made a statement unnecessary, and only `resume propose` compared the partitions. Its only remedy was to empty every disk.

**Fix.** The signing fence now demands a statement where it cannot rule out a later batch. That statement names [the latest consistent cut](resume-creates-money.md) of
the disks and the stores together. A recovery ID is required only if no disk has survived.

A first version recognized a surviving disk only by its intact log, and so advised emptying a rolled-back one. A batch that no store has now counts too.

**Tests.** The second case of `TestResumeDiscardsACreditWhoseDebitIsLost`, and `TestRebuildIsNotDemandedIfARolledBackDiskIsAheadOfTheStore`.

**Cost.** This recovery now needs the governance keys.
