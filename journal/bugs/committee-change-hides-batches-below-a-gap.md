# A later committee change hid the batches below an old gap

- **Found by** an independent model tester of the archive fixes. It was a regression of [the fix for backdated forks](backdated-fork-survives-below-a-gap.md).
- **Symptom.** A validator with the only copy of a batch below the gap of a restore gave its receipt until the next committee change, and then reported it as pruned.
- **Cause.** Each read compared the epoch before the gap with the latest epoch at the time of the read. Keys that retire after the restore cannot have forged what the log already held.
- **Fix.** A reset lists its gap only if the log's last readable batch is of a retired epoch at that time.
- **Test.** `TestLaterCommitteeChangeDoesNotHideTheBatchesBelowAGap`.
- **Cost** (estimated). A binary search of one log segment for each reset.

## A restore across the change (partly fixed)

- **Symptom.** A validator that restored across a committee change withheld every earlier batch until the gap was refilled. If no node had the gap's
  batches, that lasted for good, also for an only copy.
- **Cause.** Every key of an earlier epoch counted as retired, although most changes keep most members.
- **Fix.** The validator serves a batch if a quorum of the latest committee has voted for its descendants (`replica/log_endorsement.go`).
- **Test.** `TestBatchBelowAGapIsServedOnlyIfAQuorumOfTheLatestCommitteeHasExtendedIt` fails without the fix.
- **Cost** (estimated). The first read below a gap, in each process and epoch, reads and verifies up to 256 batches.
- **Rejected by reasoning.** Votes of f+1 current members: one faulty member, one that lags and one retired key make a quorum of four.
  The local time at which the batch was logged: a node with a wrong clock would then serve a forgery.
- **Open.** The last batches below the gap have too few descendants, and stay withheld. So do all of them once the voters of the last 256 include
  no quorum of the latest committee, as after more than f replacements. Nothing on the node tells those from a backdated fork.
  `TestKnownBugRestoreAcrossACommitteeChangeWithholdsTheLastBatch` is expected to fail.
