package replica

import (
	"errors"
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

func TestOneCallCannotFillASignatureCheckWithCommitteeChanges(t *testing.T) {
	c := launchCluster(t, nil)
	_, change := c.committee.ProposeSuccessor()
	change.GovernanceSignatures = nil
	unsigned := &protocol.Operation{Chain: protocol.AdminChain, ID: c.newTransfer(0, 1, 0).ID, Kind: protocol.OperationChangeCommittee, Change: change}
	for range 2 {
		results, checkedCount := c.nodes[0].startOperations(slices.Repeat([]*protocol.Operation{unsigned}, 1000)...), 0
		c.waitUntil("results", func() bool { return len(results) == 1000 })
		for _, result := range results {
			if !errors.Is(result.Err, ErrOverloaded) {
				checkedCount++
			}
		}
		require.Equal(t, 32, checkedCount)
	}
}
