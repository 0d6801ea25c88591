# Open: a further restart forgets the end of a store with an unreadable segment

- **Found by** an independent model tester of [the fix for that segment](unreadable-segment-blocks-archive-start.md).
- **Symptom.** Every machine returns to an image from before a committee change, and one segment is unreadable. The members refuse. If every node restarts while the store is down or removed,
  they continue without a statement. They keep the committee change whose batch is lost, so every later change is declined with `epoch_mismatch`.
- **Cause.** The archive keeps the store's last certificates only in memory, but saves the committee change. Before that fix and the wait that it shortens, the payments were lost at the first start, and later changes worked.
- **Not fixed; nothing was built.** To try: save those certificates beside the tip markers.
- **Test.** `TestKnownBugRestartDuringAnOutageForgetsAStoredEnd`.

**Later.** Closed by [the recovery rule](../recovery-rule.md). The expected-failure tests named above now require the refusal, under other names.
