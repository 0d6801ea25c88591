# One unmounted store made an archive rebuild its whole index

**Found by** an independent model tester of the history stores.

**Symptom.** One of two stores lost its mount. The archive discarded every evicted index part, and rebuilt them on its own disk.

**Cause.** A range read did not check the store's marker, so the parts looked absent. The first absent copy discarded a part although the other
store had it, and each rebuild read, and so discarded, the previous part.

**Fix.** A range read that finds no object checks the marker. An absent copy discards the part only if no other store returns it. Otherwise
the part is copied to the store that has lost it, which also covers an emptied S3 bucket.

**Tests.** `TestPartOfADirectoryWithoutItsMountIsNotReportedAsAbsent`, `TestEmptiedStoreGetsItsPartsFromAnother`.

**Cost** (estimated). One more read for an absent object, and one for each other store.
