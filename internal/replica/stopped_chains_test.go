package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestStoppedChainPinsTheLogOnlyWithoutAQuorum(t *testing.T) {
	for name, stoppedCount := range map[string]int{"one validator": 1, "two validators": 2, "all validators": 4} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, func(config *Config) { config.PruneWithoutArchive = true })
			stopped := c.nodes[:stoppedCount]
			for _, n := range stopped {
				n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(0))}})
			}
			require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
			c.waitUntil("stopped chain", func() bool { return len(c.nodes[0].Status().UnavailableChains) > 0 })
			stopHeight := c.nodes[0].Status().AppliedHeight
			for range stoppedChainRetention/time.Second + 30 {
				c.RunFor(time.Second)
				require.NoError(t, c.nodes[3].submitOperation(c.newTransfer(2, 3, 0)).Err)
			}

			require.Equal(t, stoppedCount == 1, c.nodes[0].Status().FirstLogHeight > stopHeight)

			for _, n := range stopped {
				n.faults.Set(fault.Settings{})
				n.restartProcess()
			}
			c.RunFor(time.Second)
			c.waitUntilReady()
			require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
		})
	}
}
