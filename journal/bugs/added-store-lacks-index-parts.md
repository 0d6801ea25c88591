# An added store never got the existing index parts

**Found by** an independent model tester.

**Symptom.** Statements failed while the older store was down.

**Cause.** Only parts with a local copy were uploaded.

**Fix.** Parts are copied between stores, and a failing store no longer ends the uploads to the others. With no reachable
copy of a part, a statement still fails instead of reading the batches.

**Tests.** `TestAddedStoreGetsTheExistingParts`, `TestFailingStoreDoesNotBlockThePartsOfAnother`.

**Cost (estimated).** One range request for each 256 KiB that is copied.
