package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Each of f+1 members is cut off in turn, within one term, while it holds an operation.
func TestLaggingMembersDoNotDeposeAHealthyLeader(t *testing.T) {
	c, filter := launchDefaultCluster(t, 4, withLeaderTerm(time.Hour))
	c.RunFor(2 * time.Second)
	leader := c.nodes[0].machine.Leader()
	followers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.self == leader })
	for _, isolated := range followers[:2] {
		*filter = func(from, to protocol.PublicKey, _ peer.Lane, payload []byte) []byte {
			if (from == isolated.self) != (to == isolated.self) {
				return nil
			}
			return payload
		}
		isolated.startOperations(c.newTransfer(0, 1, 0))
		c.RunFor(3 * isolated.options.CensorshipTimeout)
		*filter = nil
		c.RunFor(10 * time.Second)
	}
	require.Equal(t, leader, c.nodes[0].machine.Leader())
}
