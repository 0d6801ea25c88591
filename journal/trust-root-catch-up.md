# Batches from before the trust root

A test of `cairn doctor` gave running validators a current `trusted_epoch_file`, and every one stopped with "unknown epoch 0". A
start replays about half a minute of batches, and execution looked up each batch's epoch record. A new validator that follows the
documented procedure just after another replacement would have stopped the same way.

| Option | Result |
|---|---|
| Fetch the older records from peers | Not built. A record names no predecessor, so nothing authenticates them from the trust root. |
| Accept only a savepoint whose replay starts in a known epoch | Not built. A restart of all validators would find none. |
| Replay without the record (chosen) | Execution takes only the epoch's number and the registrar key from it, and a replay checks no signatures. |

A second fault remained. A fetched range is authenticated by the votes of its last batch, so a node with an old disk rejected every
range that ended before the trust root. If no peer had pruned those batches, it never restored, and reported a halt. The first test
missed this, because one response reached the current epoch. Such a range now counts as pruned.
`TestOldDiskCatchesUpFromACurrentTrustRoot` limits responses to one batch.
