# A starting archive dropped the only store with the latest batches

**Found by** an independent model tester of the [fix that caused it](bug-slow-store-blocks-start.md).

**Symptom.** After the loss of every disk, one store was an older copy, and the other needed 35 s for its last segment. The recovery could not finish.

**Cause.** A slow store was dropped whenever another one worked, whatever that one held.

**Fix.** A store that a slow segment has dropped is still listed. If no store in use lists its last batch, that segment is read without the limit.

**Test.** `TestSlowStoreIsReadOnlyIfItAloneHasTheLatestBatches`.

**Cost** (estimated). A start waits for a slow store that is ahead of the others, and downloads that segment a second time.

**Not covered.** A store that needs over 5 s for a listing is still dropped, because nothing then shows what it holds.

The wait remains a known issue, which `TestKnownBugStartWaitsForASlowStoreWithTheLatestBatches` shows. An archive that started without those batches could report an
earlier end to a recovery, which would discard them. No attempt was made to move that download behind the start.
