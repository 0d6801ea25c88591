package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowLeaderResigns(t *testing.T) {
	t.Parallel()
	const batchInterval = 20 * time.Millisecond
	for sendDelay, expectsResignation := range map[time.Duration]bool{batchInterval: false, 4 * batchInterval: true} {
		t.Run(sendDelay.String(), func(t *testing.T) {
			c := launchCluster(t, func(config *Config) {
				config.Options.BatchInterval = batchInterval
			}, withLeaderTerm(time.Hour))
			submitTransfers := func() {
				for range 4 {
					require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
				}
			}
			submitTransfers()
			leader := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.self == c.nodes[0].machine.Leader() })]
			roundChanges := leader.machine.Status().Counters.RoundChanges

			leader.sendDelay = sendDelay
			submitTransfers()

			require.Equal(t, expectsResignation, leader.machine.Leader() != leader.self)
			require.Equal(t, roundChanges, leader.machine.Status().Counters.RoundChanges, "a resignation needs no timeout")
		})
	}
}
