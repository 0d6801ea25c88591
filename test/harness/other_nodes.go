package harness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// RequireOtherNodes is the function of that name for this network.
func (n *Network) RequireOtherNodes(origin localnet.Node, err error) []localnet.Node {
	n.t.Helper()
	return RequireOtherNodes(n.t, n.Network, origin, err)
}

// RequireOtherNodes requires that err, which origin has returned, is retryable and names
// nodes of other validators or archives. It returns them in their order.
func RequireOtherNodes(t testing.TB, network *localnet.Network, origin localnet.Node, err error) (others []localnet.Node) {
	t.Helper()
	failure, nodes := cairnv1.ConvertError(err), network.ListNodes()
	require.True(t, failure.GetRetryable(), "%s returned %v, expected a retryable error", origin, err)
	require.NotEmpty(t, failure.OtherNodes, "%s names no other node in: %v", origin, err)
	for _, named := range failure.OtherNodes {
		index := slices.IndexFunc(nodes, func(node localnet.Node) bool {
			return node.Addresses.API == named.Address && node.Key.String() == named.Key && node.Key != origin.Key
		})
		require.NotEqual(t, -1, index, "%s names %v, expected a node with another key", origin, named)
		others = append(others, nodes[index])
	}
	return others
}
