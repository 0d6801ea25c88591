# Wiped members with a current trust root never restored if the quorum needed them

**Found by** an independent model tester of consensus.

**Symptom.** Soon after a committee change, two of four members were wiped and given the new epoch as their trust root. They
reported `batch 61 is certified, but no reachable peer has it`, although both survivors served it.

**Cause.** The pivot's tail began in the previous epoch. A response was authenticated by the votes of its last batch, which such
a node cannot verify. A pivot of the previous epoch was unusable for the same reason.

**Fix.** The node first [follows the parent hashes backward](restore-after-committee-changes-needs-quorum.md) from the pivot
or from the highest certificate, and then accepts the batches that match them.

The suggested fix was to append the batches unverified, and discard the log if they miss the pivot. I rejected it: any peer could
then make a joiner discard its log repeatedly, and after a restart a forged last batch would be the node's consensus tip.

The first version broke `TestOldDiskCatchesUpFromACurrentTrustRoot`. The node now became ready before checkpoints covered the
previous epoch's blocks, and it could not prove those chains, because it checks the votes of each proof that it serves. For the
log's tail it now checks them against the earlier committees, which it already fetched for receipts.

Parent hashes need one batch of the trusted epoch. I found by reading that the partition still halted if it had none, because the
wipe came before or at its switch. The previous committee is then still in office, and the switch needs the joiners' votes in it.
A node now accepts that one committee once a quorum of the trusted one has answered its fence query with only earlier batches, and
2 s have brought no later one. The record comes from [the changes that lead from genesis to the trust root](committee-changes-before-trust-root-are-not-passed-on.md).

**Tests.** The four cases with a trust root of `TestRestoreAfterCommitteeChangesNeedsNoQuorum`, and the three of
`TestTrustRootOfAnUnfinishedCommitteeChangeNeedsNoQuorum`. All failed without their fix. `TestLessThanAQuorumCannotMakeAnEarlierCommitteeTrusted` covers the condition.

**Cost** (by reading). The batches before the trust root are downloaded twice. A node that has accepted the previous committee
verifies its certificates until it restarts, like a node that ran through the change. For that record it relies on genesis, so retired
validator and governance keys together could forge it.
