package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
)

func TestPaymentOfACommitteeWithoutAuthorityDoesNotWaitForTheScheduledCheckpoint(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		changeCount int
		epochGrace  time.Duration
	}{"two changes": {2, 2 * time.Minute}, "expired grace": {1, time.Second}} {
		t.Run(name, func(t *testing.T) {
			c := launchCluster(t, nil, func(c *testCluster) {
				c.committee.Genesis.CheckpointInterval, c.committee.Genesis.EpochGrace = time.Hour, test.epochGrace
			})
			setHoldDelivery := func(isHeld bool) {
				for _, n := range c.nodes {
					n.faults.Set(fault.Settings{HoldDelivery: isHeld})
				}
			}
			isCredited := func() bool {
				recipient, err := c.nodes[0].ledger.ReadChain(3)
				require.NoError(t, err)
				return recipient.State().Balance == 1001
			}
			setHoldDelivery(true)
			require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(2, 3, 0)).Err)
			for range test.changeCount {
				c.nodes[0].startNextEpoch()
			}
			c.RunFor(2 * time.Second)
			require.False(t, isCredited())

			setHoldDelivery(false)

			require.True(t, c.RunUntil(10*time.Second, isCredited))
		})
	}
}
