package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestOnlyTheValidatorsNodesOnTheSameHostAreColocated(t *testing.T) {
	own, other := protocol.PublicKey{1}, protocol.PublicKey{2}
	nodes := []netdir.Node{
		{Key: own, Partitions: []protocol.PartitionID{0}, PeerAddress: "a.example:7000"},
		{Key: own, Partitions: []protocol.PartitionID{1}, PeerAddress: "b.example:7000"},
		{Key: own, Partitions: []protocol.PartitionID{2, 3}, PeerAddress: "a.example:7010"},
		{Key: other, Partitions: []protocol.PartitionID{1}, PeerAddress: "a.example:7020"},
	}

	require.Equal(t, []protocol.PartitionID{2}, listColocatedNodes(nodes, &nodes[0]))
	require.Empty(t, listColocatedNodes(nodes, &nodes[1]))
	require.Empty(t, listColocatedNodes(nodes, &netdir.Node{Key: own}))
}
