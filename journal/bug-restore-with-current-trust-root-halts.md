# Wiped members with a current trust root never restored if the quorum needed them

**Found by** an independent model tester of consensus.

**Symptom.** Soon after a committee change, two of four members were wiped and given the new epoch as their trust root. They
reported `batch 61 is certified, but no reachable peer has it`, although both survivors served it.

**Cause.** The pivot's tail began in the previous epoch. A response was authenticated by the votes of its last batch, which such
a node cannot verify. A pivot of the previous epoch was unusable for the same reason.

**Fix.** The node first [follows the parent hashes backward](bug-restore-after-committee-changes-needs-quorum.md) from the pivot
or from the highest certificate, and then accepts the batches that match them.

The suggested fix was to append the batches unverified, and discard the log if they miss the pivot. I rejected it: any peer could
then make a joiner discard its log repeatedly, and after a restart a forged last batch would be the node's consensus tip.

The first version broke `TestOldDiskCatchesUpFromACurrentTrustRoot`. The node now became ready before checkpoints covered the
previous epoch's blocks, and it could not prove those chains, because it checks the votes of each proof that it serves. For the
log's tail it now checks them against the earlier committees, which it already fetched for receipts.

**Test.** The four cases with a trust root of `TestRestoreAfterCommitteeChangesNeedsNoQuorum`. All failed without the fix.

**Cost** (by reading). The batches before the trust root are downloaded twice.
