package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// slowCertificateLoop delays the work that node offloads while a certificate is not yet in its log.
// Each certificate above delayedHeight takes the next of delays, until none is left.
type slowCertificateLoop struct {
	eventloop.Loop
	node          *testNode
	delays        []time.Duration
	delayedHeight protocol.BatchHeight
}

func (l *slowCertificateLoop) Offload(work, done func()) {
	height := l.node.log.NextHeight() - 1
	if len(l.delays) == 0 || height <= max(l.node.log.DurableHeight(), l.delayedHeight) {
		l.Loop.Offload(work, done)
		return
	}
	l.Schedule(l.delays[0], func() { l.Loop.Offload(work, done) })
	l.delays, l.delayedHeight = l.delays[1:], height
}

func (n *testNode) delayCertificateWrites(delays ...time.Duration) {
	n.gate.Loop = &slowCertificateLoop{Loop: n.gate.Loop, node: n, delays: delays, delayedHeight: n.machine.HighestCertificate().Header.Height}
}

func launchClusterWithOneTerm(t *testing.T) *testCluster {
	c := launchCluster(t, func(config *Config) {
		config.GetWireVersion = func(protocol.PublicKey) peer.WireVersion { return peer.WireVersion4 }
	}, withLeaderTerm(time.Hour))
	c.RunFor(3 * time.Second)
	return c
}

// See journal/bugs/stalled-leader-keeps-its-term.md.
func TestLeaderWithAStalledCertificateWriteLosesItsTermAfterTheShortestRoundTimeout(t *testing.T) {
	c := launchClusterWithOneTerm(t)
	// The observer is another member than the slow one, which does not enter the next round before its write ends.
	runTerm := func(writeDelays ...time.Duration) time.Duration {
		leaderIndex := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.self == c.nodes[0].machine.Leader() })
		leader, observer, startTime := c.nodes[leaderIndex], c.nodes[(leaderIndex+1)%len(c.nodes)].machine, c.Now()
		leader.delayCertificateWrites(writeDelays...)
		for observer.Leader() == leader.self {
			require.Less(t, c.Now().Sub(startTime), time.Minute, "the term has not ended")
			parent := observer.HighestCertificate()
			leader.startOperations(c.newTransfer(0, 1, 0))
			c.waitUntil("a batch or a new leader", func() bool {
				return observer.HighestCertificate().Header.Height > parent.Header.Height || observer.Leader() != leader.self
			})
		}
		termDuration := c.Now().Sub(startTime)
		c.waitUntil("one leader", func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.machine.Leader() != observer.Leader() })
		})
		return termDuration
	}
	runTerm(400 * time.Millisecond) // This write triples the round timeout that the successor gets.

	termDuration := runTerm(time.Second, 1400*time.Millisecond, 3*time.Second)

	t.Logf("the term took %s", termDuration)
	require.Less(t, termDuration, c.nodes[0].options.Consensus.RoundTimeout*3/2)
}

func TestStallOfEveryDiskEndsNoRound(t *testing.T) {
	c := launchClusterWithOneTerm(t)
	for _, n := range c.nodes {
		n.delayCertificateWrites(time.Second, 2*time.Second)
	}

	for range 3 {
		require.NoError(t, c.nodes[0].submitOperation(c.newTransfer(0, 1, 0)).Err)
	}

	for _, n := range c.nodes {
		require.Zero(t, n.machine.HighestCertificate().Round)
		require.NotContains(t, n.machine.Status().TimeoutReason, "has not applied")
	}
}

func TestDisksThatAreAllSlowAndUnevenEndFewRounds(t *testing.T) {
	const batchCount, maxDelay = 60, 1200 * time.Millisecond
	c, random := launchClusterWithOneTerm(t), rand.New(rand.NewPCG(1, 1))
	for _, n := range c.nodes {
		delays := make([]time.Duration, 2*batchCount)
		for index := range delays {
			delays[index] = time.Duration(random.Int64N(int64(maxDelay)))
		}
		n.delayCertificateWrites(delays...)
	}
	observer := c.nodes[0].machine
	roundChangeCount := observer.Status().Counters.RoundChanges

	for range batchCount {
		height := observer.HighestCertificate().Header.Height
		c.waitUntil("a batch", func() bool { return observer.HighestCertificate().Header.Height > height })
	}

	require.LessOrEqual(t, observer.Status().Counters.RoundChanges-roundChangeCount, uint64(batchCount/20))
}
