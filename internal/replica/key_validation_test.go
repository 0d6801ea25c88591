package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// invalidKey is not a point on the curve.
var invalidKey = protocol.PublicKey{2}

func TestKeysAreValidatedOnlyAfterTheSignatures(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	_, change := c.committee.ProposeSuccessor()
	change.Record.Members[0].Key, change.GovernanceSignatures = invalidKey, nil
	committeeChange := protocol.Operation{Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee, Change: change}
	require.ErrorIs(t, n.submitOperation(&committeeChange).Err, protocol.ErrUnauthorized)
	change.GovernanceSignatures = c.committee.ApproveDigest(change.Record.ComputeDigest(c.committee.Network.ID))
	require.ErrorContains(t, n.submitOperation(&committeeChange).Err, "not a point")

	ownerChange := protocol.Operation{ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeOwner, Owner: invalidKey}
	require.ErrorIs(t, n.submitOperation(&ownerChange).Err, ErrInvalidSignature)
	require.ErrorIs(t, n.submitOperation(c.signOperation(ownerChange)).Err, ErrInvalidOperation)
}

func TestUnsignedCommitteeChangesDoNotDisplaceAnApprovedOne(t *testing.T) {
	c := launchCluster(t, nil)
	_, change := c.committee.ProposeSuccessor()
	// Its invalid key shows that the approved change got beyond admission and its signatures.
	change.Record.Members[0].Key = invalidKey
	change.GovernanceSignatures = c.committee.ApproveDigest(change.Record.ComputeDigest(c.committee.Network.ID))
	forgedChange := *change
	forgedChange.GovernanceSignatures = slices.Repeat(c.committee.ApproveDigest(protocol.Hash{1})[:1], protocol.MaxGovernanceKeys)
	approved := protocol.Operation{Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee, Change: change}
	forged := approved
	forged.Change = &forgedChange
	const forgedCount = 100
	results := c.nodes[0].startOperations(append(slices.Repeat([]*protocol.Operation{&forged}, forgedCount), &approved)...)
	c.waitUntil("results", func() bool { return len(results) == forgedCount+1 })
	require.ErrorContains(t, results[forgedCount].Err, "not a point")
	require.ErrorContains(t, results[0].Err, "is not for this committee", "the check ends at the first signature")
}
