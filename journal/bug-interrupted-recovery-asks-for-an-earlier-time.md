# The repetition of an interrupted `archive recover --apply` asked for an earlier time

- **Found by** an independent model tester of the recovery fixes, by reading. A package test reproduced it.
- **Symptom.** With a damaged epoch object, the repetition refused the same `--before`, and its advice gave up one more batch.
- **Cause.** A plan accepts the damage only if a valid batch is at or after `--before`. `Apply` moved that batch before the damaged object.
- **Fix.** `Apply` first moves the epoch objects that cannot be verified.
- **Test.** `TestInterruptedRecoveryWithADamagedEpochCanBeRepeated`.
- **Cost** (estimated). One more listing of each store.
- **Still open**, with no fix attempted for lack of time. With several stores, an interruption between two of them has the same effect, if the first held the only valid copy of what is damaged at the end of the second. Moving the named object out of the store by hand should avoid it (not tested). See `TestKnownBugRecoveryInterruptedBeforeADamagedStoreAsksForAnEarlierTime`.
