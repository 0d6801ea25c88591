package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The cluster stands for a retired committee, whose history is longer than the one that the node has followed.
func TestWipedNodeRefusesACommitteeBeforeItsRecordedEpoch(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 1)
	require.True(t, c.runBatches(20, 5*time.Second))
	joiner := c.nodes[4]
	joiner.killProcess()
	joiner.progress = Progress{Record: ProgressRecord{Height: 5, Epoch: 1}}

	joiner.restartWithDisk(disk{})
	c.runFor(2 * c.timing.LongFenceGrace)

	require.False(t, joiner.machine.CanServeReads())
	require.ErrorContains(t, joiner.machine.Err(), "in epoch 1, but its peers are in epoch 0")
}
