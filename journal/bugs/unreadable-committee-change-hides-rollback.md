# Open: an unreadable committee change hides a rollback of every machine

- **Found by** an independent model tester of the fixes to an archive's start.
- **Symptom.** Every machine returns to an image from before a committee change, and that change's object in the store has bit rot. The archives start with their old logs,
  and the members continue without a statement, so the stored payments are lost. The supply was conserved.
- **Cause.** The last segments fail with an unknown epoch, so no verified batch shows that the store is ahead.
- **Not fixed; nothing was built.** Waiting for an unverifiable segment would let one bad object block an intact archive, and with it a restart of the members, as
  [an unreadable last segment](unreadable-segment-blocks-archive-start.md) does. To try: start, but withhold the fence answer until a peer has proven that epoch.
- **Test.** `TestKnownBugUnreadableCommitteeChangeHidesTheLaterBatchesOfAStore`.
