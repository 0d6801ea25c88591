package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A replica can start to serve between two snapshots of its status.
func TestStalenessIsReportedBeforeTheStatusShowsThatTheReplicaServes(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	n.loop.Stop()
	snapshot := *n.Status()
	snapshot.Serving, snapshot.Phase = false, PhaseFenced
	n.status.Store(&snapshot)
	c.RunFor(17 * time.Second)

	_, isServed := n.PeekChain(0, false)

	require.True(t, isServed)
	require.Error(t, n.Status().Staleness)
}
