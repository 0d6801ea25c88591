# A closed period's statement failed once the only archive was stale

- **Found by** an independent model tester of the client's fixes. It was a regression from [the proof of a sole archive's statement](sole-archive-is-believed.md).
- **Symptom.** Four seconds after the validators stopped, or after the archive was cut off from them, `cairn statement` failed with "partition 0 is stale".
- **Cause.** The proof reads the blocks with `WatchChain`, which a stale node refused. It also required the archive to have the latest state that the validators attest.
- **Fix.** `WatchChainRequest.allow_stale`, which the proof sets: it checks the blocks against a proven state after the period, so the node's freshness adds nothing.
  If the archive lacks the attested state, the proof ends at the archive's own, as it does while the validators are down.
- **Tests.** `TestStaleNodeServesWatchChainOnlyWithAllowStale`, `TestArchiveThatLacksTheLatestBlockProvesAClosedPeriod`, and the case "stale archive" of `TestStatementOfTheOnlyReachableArchiveIsComparedWithTheBlocks`.
- **Cost** (by reading). A new request field, which a stale archive of an earlier release ignores, so it still refuses. The archive's own state needs `read-all`.
