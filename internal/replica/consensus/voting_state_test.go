package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The repair of a store loses its committee changes, and keeps the log.
func TestVotingStateOutlastsAStartWithoutItsEpoch(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 1)
	c.targetEpoch = 1
	require.True(t, c.runBatches(5, time.Second))
	n := c.nodes[2]
	var expected *votingState
	require.True(t, c.runUntil(time.Second, func() bool {
		var err error
		expected, err = codec.Decode[votingState](n.disk.votingState)
		require.NoError(t, err)
		return expected.intact && expected.lock != nil && expected.height == n.disk.getHeight()+1
	}))
	repaired := n.disk.createBackup()
	repaired.epoch = 0

	n.restartWithDisk(repaired)
	require.Equal(t, codec.Encode(expected), n.machine.encodeVotingState())

	n.learnEpoch(1)
	n.machine.Tick(c.now)
	require.True(t, n.machine.Status().Member)
	require.Equal(t, codec.Encode(expected), n.machine.encodeVotingState())
	require.NotEmpty(t, n.machine.candidates.logged[expected.lock.Header.ComputeHash()])
	require.NoError(t, c.runUntilVoting(5*time.Second))
}
