# After a restart, released batches were reported as lost history

- **Found by** an independent model tester of the fixes. It was a regression from [the release of a stopped chain's batches](stopped-chain-pins-log.md).
- **Symptom.** A validator restarted and failed to save its stopped chain again. `cairn status` then showed "History is missing (critical)" for batches that the node had deleted on purpose.
- **Cause.** One list decided both which batches may be released and which released ones need a refill. It depends on the record of a stopped chain's effects, which a restart loses.
- **Fix.** The repair skips released batches, so they count as missing only for a chain that is refused. The release keeps the conservative list.
  The status of a stopped chain no longer says that the log is not pruned past it.
- **Test.** `TestReleasedBatchesAreNotMissingAfterARestart`.
- **Cost** (by reading). If a repair needs a released batch, the refill starts only after the first attempt has failed.
