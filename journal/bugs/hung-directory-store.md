# A hung directory store raised no warning

**Found by** an independent model tester.

**Symptom.** With a `file://` store on a hung mount, an archive had no warning and could not start.

**Cause.** The file calls ignored their context.

**Fix.** They run in goroutines, at most 256 for each directory, and the caller returns when its context ends.

**Tests.** `TestBlockedFileCallEndsWithItsContext`.

**Cost (estimated).** One more copy in memory, and a second sync of each written file.
