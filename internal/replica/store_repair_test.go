package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

func (n *testNode) getLatestPivot() *protocol.Header {
	savepoints := n.config.Store.ListSavepoints()
	return &savepoints[len(savepoints)-1].Certificate.Header
}

// The log of a restored node has no batch if checkpoints cover all of them.
func TestStoreRepairKeepsThePositionOfAPivotWithoutATail(t *testing.T) {
	c := launchCluster(t, nil)
	n, source := c.nodes[0], c.nodes[1]
	c.RunFor(5 * time.Second)
	c.waitUntil("savepoint", func() bool { return source.getLatestPivot().ReplayFrom == source.log.NextHeight() })
	expectedHeight := source.getLatestPivot().Height
	n.eraseLogAndStore()
	n.restartProcess()
	c.waitUntil("restore", n.isParticipating)
	for _, other := range c.nodes[1:] {
		other.loop.Stop()
	}
	c.RunFor(5 * time.Second)
	require.NotEmpty(t, n.log.VotingState())
	require.Equal(t, expectedHeight+1, n.log.NextHeight())

	n.engine = storage.NewMemoryEngine(n.faults)
	n.restartProcess()

	require.Equal(t, expectedHeight+1, n.machine.Status().Position.Height)
}
