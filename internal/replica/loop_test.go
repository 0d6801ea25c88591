package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
)

// slowExecutionLoop adds delay to the next execution of a node.
type slowExecutionLoop struct {
	eventloop.Loop
	gate  *eventloop.Gate
	delay time.Duration
}

func (l *slowExecutionLoop) Offload(work, done func()) {
	var delay time.Duration
	if l.gate.IsClosed() {
		delay, l.delay = l.delay, 0
	}
	l.Schedule(delay, func() { l.Loop.Offload(work, done) })
}

// startSlowExecution submits a transfer, and returns once the execution of its batch has begun on n.
func (n *testNode) startSlowExecution(delay time.Duration) map[int]Result {
	c := n.cluster
	c.waitUntil("open gate", func() bool { return !n.gate.IsClosed() })
	n.gate.Loop = &slowExecutionLoop{n.gate.Loop, n.gate, delay}
	results := n.startOperations(c.newTransfer(0, 1, 0))
	c.waitUntil("execution", n.gate.IsClosed)
	return results
}

func (c *testCluster) findLeaderAndVoter() (leader, voter *testNode) {
	index := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.machine.Leader() == n.self })
	return c.nodes[index], c.nodes[(index+1)%len(c.nodes)]
}

func TestHeartbeatsContinueWhileTheLeaderBuilds(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	leader, voter := c.findLeaderAndVoter()
	expectedTimeouts := voter.machine.Status().Counters.Timeouts
	results := leader.startSlowExecution(leader.options.Consensus.RoundTimeout * 3 / 2)
	c.waitUntil("result", func() bool { return len(results) == 1 })
	require.NoError(t, results[0].Err)
	require.Greater(t, leader.ExecutionTime(), leader.options.Consensus.RoundTimeout)
	require.Equal(t, expectedTimeouts, voter.machine.Status().Counters.Timeouts)
}

func TestBuildThatOutlastsItsRoundIsDiscarded(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	leader, voter := c.findLeaderAndVoter()
	results := leader.startSlowExecution(3 * time.Second)
	c.waitUntil("result", func() bool { return len(results) == 1 })
	require.NoError(t, results[0].Err)
	require.Positive(t, voter.machine.Status().Counters.RoundChanges)
	require.Zero(t, voter.Status().Equivocations)
	c.waitUntilReady()
}

func TestVoterFollowsCertificatesAndServesReadsWhileItExecutes(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	_, voter := c.findLeaderAndVoter()
	results := voter.startSlowExecution(2 * time.Second)
	appliedHeight := voter.follower.applied.Header.Height
	c.RunFor(time.Second)
	require.True(t, voter.gate.IsClosed())
	require.Greater(t, voter.machine.HighestCertificate().Header.Height, appliedHeight)
	view, ok := voter.PeekChain(0, false)
	require.True(t, ok)
	require.Equal(t, appliedHeight, view.Certificate.Header.Height)
	c.waitUntil("result", func() bool { return len(results) == 1 })
	require.NoError(t, results[0].Err)
}

func TestFailedLogWriteEndsReadsBeforeTheExecutionEnds(t *testing.T) {
	c := launchCluster(t, nil, withLeaderTerm(time.Hour))
	_, voter := c.findLeaderAndVoter()
	results := voter.startSlowExecution(2 * time.Second)
	voter.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}, AppliedFraction: 1})
	voter.rewriteVotingState()
	c.RunFor(time.Second)
	require.True(t, voter.gate.IsClosed())
	_, ok := voter.PeekChain(0, false)
	require.False(t, ok)
	c.waitUntil("stop", func() bool { return voter.Status().Phase == PhaseStopped })
	require.ErrorIs(t, results[0].Err, ErrInterrupted)
}
