# Two process tests failed now and then on a loaded machine

**Found by** a model fixer, in runs at a load average of 80 to 150. Both causes are in the tests.

| Test | Cause | Change |
|---|---|---|
| `TestValidatorsRestoredFromBackupsWaitForTheArchive` | It killed every node at once. If the validators had logged a batch that the archive lacked, their rollback lost it, and they rightly waited for a resume statement. | It ends the quorum, and kills the nodes once the archive has every batch. |
| `TestNetworkLaunchesFromSeparateDirectories` | The first batches can precede the last member's votes, so `doctor` rightly warned about the margin. | It waits for that warning to end, and fails at once on any other. |

`FuzzHandleMessage` of the delivery service also failed once, in CI. Its fake ledger returned nil for an unknown chain, where the real one returns a placeholder,
and an overdue report had begun to read its recipient. The fake now does as the ledger does, and that input is a seed.
