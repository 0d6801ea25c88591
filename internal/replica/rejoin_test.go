package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// measureTransfer returns the virtual time until a transfer submitted to n is certified.
func (n *testNode) measureTransfer() time.Duration {
	c, start := n.cluster, n.cluster.Now()
	require.NoError(c.t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	return c.Now().Sub(start)
}

// findFollowersInHalf returns the nodes of half that do not lead.
func (c *testCluster) findFollowersInHalf(half protocol.Half) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool {
		member, _ := c.committee.Record.FindMember(n.self)
		return protocol.GetMemberHalf(member) != half || n.self == n.machine.Leader()
	})
}

// launchWithJoiner returns seven validators, one of which still restores another partition
// and is inactive. Split checks need all three members of its half.
func launchWithJoiner(t *testing.T) (c *testCluster, joiner *testNode) {
	c = launchCommittee(t, 7, func(config *Config) {
		config.Options.Proposals.SplitMinOperations, config.Options.Proposals.SplitSpareVoters = 1, 0
	}, withLeaderTerm(time.Hour))
	joiner = c.findFollowersInHalf(1)[0]
	joiner.loop.Stop()
	c.RunFor(5 * time.Second)
	joiner.restartProcess()
	joiner.config.IsRejoining = func() bool { return true }
	c.RunFor(5 * time.Second)
	require.Equal(t, 6, joiner.follower.applied.Header.Leadership.Active.Count())
	return c, joiner
}

func (n *testNode) submitTransfersFor(duration time.Duration) {
	for duration > 0 {
		duration -= n.measureTransfer()
	}
}

// activateJoiner makes one batch so slow that joiner votes on it.
func (c *testCluster) activateJoiner(joiner *testNode) {
	slowNodes := c.findFollowersInHalf(0)
	slowNodes[0].sendDelay, slowNodes[1].sendDelay = 300*time.Millisecond, 300*time.Millisecond
	joiner.measureTransfer()
	slowNodes[0].sendDelay, slowNodes[1].sendDelay = 0, 0
	joiner.measureTransfer()
}

func TestOneSlowBatchDoesNotMakeLeadersRelyOnJoiner(t *testing.T) {
	c, joiner := launchWithJoiner(t)
	c.activateJoiner(joiner)
	require.Equal(t, 7, joiner.follower.applied.Header.Leadership.Active.Count())

	joiner.submitTransfersFor(4 * time.Second)

	require.Equal(t, 6, joiner.follower.applied.Header.Leadership.Active.Count())
	require.Less(t, joiner.measureTransfer(), 2*joiner.options.BatchInterval)
}

func TestActiveJoinerVotesPromptlyIfTheMarginNeedsIt(t *testing.T) {
	c, joiner := launchWithJoiner(t)
	c.findFollowersInHalf(0)[0].loop.Stop()
	c.RunFor(5 * time.Second)

	c.activateJoiner(joiner)

	require.Equal(t, c.committee.Record.Margin(), joiner.follower.applied.Header.Leadership.Active.Count())
	require.Less(t, joiner.measureTransfer(), joiner.options.Consensus.MarginWait)
}

func TestJoinerVotesPromptlyWhileTheQuorumNeedsIt(t *testing.T) {
	c, joiner := launchWithJoiner(t)
	for _, failed := range c.findFollowersInHalf(0)[:2] {
		failed.loop.Stop()
	}
	// A single joiner would become the leader, which never delays its vote.
	for _, n := range c.nodes {
		n.config.IsRejoining = joiner.config.IsRejoining
	}

	joiner.submitTransfersFor(4 * time.Second)

	require.Less(t, joiner.measureTransfer(), 2*joiner.options.BatchInterval)
}

func TestJoinerVotesPromptlyWhileABareQuorumIsSlow(t *testing.T) {
	const slowDelay = 70 * time.Millisecond
	c, joiner := launchWithJoiner(t)
	followers := c.findFollowersInHalf(0)
	followers[0].loop.Stop()
	joiner.submitTransfersFor(4 * time.Second)
	followers[1].sendDelay = slowDelay

	joiner.submitTransfersFor(4 * time.Second)

	require.Equal(t, c.committee.Record.Margin(), joiner.follower.applied.Header.Leadership.Active.Count())
	require.Less(t, joiner.measureTransfer(), 3*slowDelay, "each of two batches may wait for the slow member once, for the margin")
}

func TestBareQuorumWithASlowMemberKeepsItsThroughput(t *testing.T) {
	const rate = 3000
	c := launchCluster(t, nil, withLeaderTerm(time.Hour), func(c *testCluster) {
		c.committee.Genesis.OperationTTL, c.committee.Genesis.OutcomeRetention = time.Minute, 2*time.Minute
		for index := range c.accounts {
			c.accounts[index].Balance = 1 << 20
		}
	})
	followers := slices.Concat(c.findFollowersInHalf(0), c.findFollowersInHalf(1))
	n := followers[0]
	n.offerLoad(rate, time.Second)
	followers[1].loop.Stop()
	n.offerLoad(rate, 2*time.Second)
	followers[2].sendDelay = 150 * time.Millisecond
	var maxLatency time.Duration
	n.subscribeDecoded(func(batch *protocol.CertifiedBatch) {
		for _, block := range batch.Body.Blocks {
			for _, credit := range block.Consumed {
				maxLatency = max(maxLatency, c.Now().Sub(credit.OperationID.Timestamp().Time()))
			}
		}
	})

	refusedCount := n.offerLoad(rate, 6*time.Second)

	t.Logf("the slowest payment took %s", maxLatency)
	require.Zero(t, refusedCount)
	require.Less(t, maxLatency, 1500*time.Millisecond)
}
