package replica

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestPreparedBatchIsValidAlthoughItsSourceVotesNeverArrive(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3) // In version 4 a partition's own stream needs no votes.
	var log strings.Builder
	c := launchCluster(t, func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	for _, n := range c.nodes {
		n.faults.Set(fault.Settings{HoldDelivery: true})
	}
	require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(1500 * time.Millisecond)
	leaderIndex := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.machine.Leader() == n.self })
	leader, voter := c.nodes[leaderIndex], c.nodes[(leaderIndex+1)%len(c.nodes)]
	voter.restartProcess() // Its new verifier does not know that the source batch is certified.
	c.waitUntilReady()
	voter.dropsDeliveries = true
	leader.faults.Set(fault.Settings{})

	var height protocol.BatchHeight
	c.waitUntil("prepared batch that awaits its sources", func() bool {
		height = voter.ledger.NextHeight()
		for hash, proposed := range voter.candidates.byHash {
			if proposed.awaitsSources && voter.machine.IsPrepared(hash) {
				return true
			}
		}
		return false
	})
	leader.loop.Stop()
	c.waitUntil("certified batch", func() bool { return voter.ledger.NextHeight() > height })
	require.Positive(t, voter.follower.applied.Round)
	require.NotContains(t, log.String(), "rejecting a proposal")
}
