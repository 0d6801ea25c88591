package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

func TestSiblingInDoubtSuspendsVotesUnlessItsPartitionHasRunningMembers(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n, isolated := c.nodes[0], c.nodes[3]
	first, second := siblings[n.self], siblings[c.nodes[1].self]
	siblings[isolated.self].isDown = true
	c.nodes[2].loop.Stop()
	reportDoubt := func(duration time.Duration) {
		for range duration / time.Second {
			report := &siblingReport{partition: 1, continuation: consensus.ContinuationInDoubt}
			isolated.Send(isolated.self, 0, peer.LaneReplica, encodeMessage(kindSiblingReport, report))
			// One faulty member repeats its answer, also for partitions that it was not asked about.
			answer := &runningAnswer{runningQuery{partitions: []protocol.PartitionID{0, 1, 1, 2}, queryTime: protocol.NewTimestamp(c.Now())}}
			n.Send(isolated.self, 0, peer.LaneReplica, encodeMessage(kindRunningAnswer, answer))
			c.RunFor(time.Second)
		}
	}
	isAdvancing := func() bool {
		reportDoubt(4 * time.Second)
		height := n.log.NextHeight()
		reportDoubt(2 * n.options.Consensus.LongFenceGrace)
		return n.log.NextHeight() > height
	}

	first.isRunning = true
	require.False(t, isAdvancing(), "only f members of the other partition have passed their fences")
	second.isRunning = true
	require.True(t, isAdvancing())
	second.isDown = true
	require.False(t, isAdvancing(), "the report of a silent node has expired")
	second.isDown = false
	require.True(t, isAdvancing())
	c.nodes[1].loop.Stop()
	reportDoubt(2 * time.Second)
	require.Error(t, isolated.checkSiblings(), "the answer of a silent member has expired")
}
