# Tests of one history store had to finish their uploads within a second

- **Found by** a full CI run on a busy machine, in which `TestSlowStoreIsReadOnlyIfItAloneHasTheLatestBatches` timed out.
- **Cause.** Its fixture set a cache limit although it had one store. After one second the partition rightly reports that, and the test waits for a state without an error.
  A delay of 3 s showed that error. Three other tests had the same race.
- **Fix.** The fixture sets the limit only with several stores, and for the test of that report. The assertions and the product are unchanged.
