package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// resumedNode has accepted statement, and is at a lower batch than before.
type resumedNode struct {
	certifiedNode
	statement *protocol.ResumeStatement
}

func (n *resumedNode) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	return &cairnv1.ListEpochChangesResponse{ResumeStatements: [][]byte{codec.Encode(n.statement)}}, nil
}

func TestClientDropsACommitteeChangeThatAResumeHasUndone(t *testing.T) {
	for _, hasLatestSignatures := range []bool{true, false} { // Retired governance keys must not restore their committee.
		node := &resumedNode{}
		config, governance := newScriptedConfig(t, node), protocoltest.NewSigner("governance")
		addScriptedMember(t, &config, node)
		config.TrustNodes, config.Genesis.Committee.GovernanceKeys = false, []PublicKey{governance.PublicKey()}
		committee, c := newScriptedCommittee(config.Genesis), newTestClient(t, config)
		committee.Governance = []protocol.Signer{governance}
		next, change := committee.ProposeSuccessor()
		require.NoError(t, c.verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
		c.observeHeight(c.network.PartitionOf(1), 2*lastBatchHeight)

		node.statement = &protocol.ResumeStatement{NotBefore: 1000, NotAfter: 2000}
		for partition := range PartitionID(c.network.PartitionCount) {
			node.statement.Batches = append(node.statement.Batches, protocol.KnownBatch{Partition: partition, Height: 1})
		}
		digest := node.statement.ComputeDigest(c.network.ID)
		if node.statement.Signatures = committee.ApproveDigest(digest); hasLatestSignatures {
			node.statement.Signatures = append(node.statement.Signatures, next.ApproveDigest(digest)...)
		}
		node.certifyBatches(config.Genesis, node.statement.NotBefore)

		_, err := c.GetChain(t.Context(), 1, ReadOptions{})

		require.Equal(t, hasLatestSignatures, err == nil, "error: %v", err)
		require.Equal(t, hasLatestSignatures, c.LatestEpoch().Epoch == 0)
	}
}
