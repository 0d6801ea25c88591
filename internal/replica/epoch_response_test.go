package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// recordingSender keeps the latest payload instead of sending it.
type recordingSender struct {
	*testNode
	payload []byte
}

func (s *recordingSender) Send(_ protocol.PublicKey, _ protocol.PartitionID, _ peer.Lane, payload []byte) {
	s.payload = payload
}

func TestResponseWithPaddedCommitteeChangesFitsAMessage(t *testing.T) {
	c := launchCluster(t, nil)
	n, committee := c.nodes[0], c.committee
	var excluded []protocol.ChainID
	for index := range protocol.ChainID(protocol.MaxExcludedChains) {
		excluded = append(excluded, index<<49)
	}
	for range 6 {
		next, change := committee.ProposeSuccessor()
		change.Readiness[0].Votes[0].Excluded = excluded
		change.Readiness = slices.Repeat(change.Readiness, 45)
		require.NoError(t, n.config.Verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied)))
		committee = next
	}
	sender := &recordingSender{testNode: n}
	n.config.Sender = sender
	n.handleEpochRequest(c.nodes[1].self, &epochRequest{})
	require.Positive(t, len(sender.payload))
	require.LessOrEqual(t, len(sender.payload), peer.MaxMessageBytes)
}
