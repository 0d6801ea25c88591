# A starting archive dropped the only store with the latest batches

**Found by** an independent model tester of the [fix that caused it](slow-store-blocks-start.md).

**Symptom.** After the loss of every disk, one store was an older copy, and the other needed 35 s for its last segment. The recovery could not finish.

**Cause.** A slow store was dropped whenever another one worked, whatever that one held.

**Fix.** A store that a slow segment has dropped is still listed. If no store in use lists its last batch, that segment is read without the limit.

**Test.** `TestSlowStoreIsReadOnlyIfItAloneHasTheLatestBatches`.

**Cost** (estimated). A start waits for a slow store that is ahead of the others, and downloads that segment a second time.

**Not covered.** A store that needs over 5 s for a listing is still dropped, because nothing then shows what it holds.

The wait remains a known issue, which `TestKnownBugStartWaitsForASlowStoreWithTheLatestBatches` shows.

**Why the download stays before the start** (by reasoning; nothing was built). After a rollback of every machine, the members act on the archive's first fence answer.
An archive that answered during the download would present an old end, which is how [a time limit created money](fork-check-timeout-created-money.md).
One that started without answering would delay a restart of every member just as long, and could serve nothing current meanwhile.
The wait is needless only if a peer has later batches than the store, and the archive has no peer connection before its logs are loaded.

**Left to try.** Ask the peers for their heights first, and skip the slow store if one proves a later batch in every partition.
