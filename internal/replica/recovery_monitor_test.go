package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

func TestSiblingInDoubtSuspendsVotesUnlessItsPartitionHasRunningMembers(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n, isolated := c.nodes[0], c.nodes[3]
	first, second := siblings[n.self], siblings[c.nodes[1].self]
	siblings[isolated.self].isDown = true
	c.nodes[2].loop.Stop()
	reportDoubt := func(duration time.Duration) {
		for range duration / time.Second {
			report := &siblingReport{partition: 1, state: recovery.StateInDoubt}
			isolated.Send(isolated.self, 0, peer.LaneReplica, encodeMessage(kindSiblingReport, report))
			// One faulty member repeats its answer, and claims that its own partition runs too.
			answer := &stateAnswer{queryTime: protocol.NewTimestamp(c.Now()), states: []recovery.State{recovery.StatePassed, recovery.StatePassed}}
			n.Send(isolated.self, 0, peer.LaneReplica, encodeMessage(kindStateAnswer, answer))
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
	require.Error(t, isolated.recovery.checkVoting(), "the answer of a silent member has expired")
}

func TestNeitherSilenceNorARestartOfASiblingEndsASuspension(t *testing.T) {
	c, siblings := launchWithSiblings(t)
	n := c.nodes[0]
	isAdvancingAfter := func(state recovery.State) bool {
		for _, member := range c.nodes {
			siblings[member.self].isDown = true
			member.Send(member.self, 0, peer.LaneReplica, encodeMessage(kindSiblingReport, &siblingReport{partition: 1, state: state}))
		}
		c.RunFor(time.Second)
		height := n.log.NextHeight()
		return c.RunUntil(3*n.options.Consensus.LongFenceGrace, func() bool { return n.log.NextHeight() > height+1 })
	}

	require.True(t, isAdvancingAfter(recovery.StateUnknown), "an outage stops no running partition")
	require.False(t, isAdvancingAfter(recovery.StateRefused))
	require.False(t, isAdvancingAfter(recovery.StateUnknown))
	require.ErrorIs(t, n.Status().Err, ErrPartitionSuspended)
	require.Equal(t, recovery.CausePartitionRefused, n.Status().RecoveryCause)
	require.True(t, isAdvancingAfter(recovery.StateSettled))
}

// The previous release writes these bytes, and reads them during a rolling upgrade.
func TestRecoveryMessagesKeepTheirEncoding(t *testing.T) {
	for state, expected := range map[recovery.State][]byte{
		recovery.StateInDoubt: {11, 1, 1, 0, 0, 0, 0, 0},
		recovery.StateRefused: {11, 1, 2, 0, 0, 0, 0, 0},
		recovery.StateSettled: {11, 1, 3, 0, 0, 0, 0, 0},
		recovery.StatePassed:  {11, 1, 3, 0, 0, 0, 0, 1},
	} {
		require.Equal(t, expected, encodeMessage(kindSiblingReport, &siblingReport{partition: 1, state: state}))
		decoded, err := decodeMessage(expected)
		require.NoError(t, err)
		require.Equal(t, state, decoded.(*siblingReport).state)
	}
	query := stateQuery{partitions: []protocol.PartitionID{2}, queryTime: 1}
	require.Equal(t, []byte{13, 1, 2, 1}, encodeMessage(kindStateQuery, &query))
	require.Equal(t, []byte{14, 1, 2, 1}, encodeMessage(kindPassedAnswer, &passedAnswer{query}))
}

// mismatchedStreams reports a certified mismatch.
type mismatchedStreams struct {
	engine.StreamProvider
	mismatch *engine.StreamMismatch
}

func (s *mismatchedStreams) Status() engine.StreamStatus {
	return engine.StreamStatus{Mismatch: s.mismatch}
}

func TestCertifiedMismatchSuspendsARunningPartition(t *testing.T) {
	c, _ := launchWithSiblings(t)
	n, errMismatch := c.nodes[0], errors.New("prefixes conflict")
	var providers []*mismatchedStreams
	for _, member := range c.nodes {
		providers = append(providers, &mismatchedStreams{StreamProvider: member.delivery})
		member.delivery = providers[len(providers)-1]
	}
	isAdvancingAfter := func(mismatch *engine.StreamMismatch) bool {
		for _, provider := range providers {
			provider.mismatch = mismatch
		}
		c.RunFor(2 * time.Second)
		height := n.log.NextHeight()
		return c.RunUntil(3*n.options.Consensus.LongFenceGrace, func() bool { return n.log.NextHeight() > height+1 })
	}

	require.False(t, isAdvancingAfter(&engine.StreamMismatch{Peer: 1, Err: errMismatch}))
	require.ErrorIs(t, n.Status().Err, ErrPartitionSuspended)
	require.ErrorIs(t, n.Status().Err, errMismatch)
	require.Equal(t, recovery.CauseInconsistentStream, n.Status().RecoveryCause)
	require.Equal(t, recovery.StateRefused, n.recovery.sent.state, "the other partitions must suspend too")
	require.True(t, isAdvancingAfter(nil))
}

func TestMemberWithADeadSiblingRestartsBesideThePreviousRelease(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	c, siblings := launchWithSiblings(t)
	configure := c.configure
	c.configure = func(config *Config) {
		configure(config)
		config.GetWireVersion = func(protocol.PublicKey) peer.WireVersion { return peer.WireVersion3 }
	}
	siblings[c.nodes[0].self].isDown = true
	c.nodes[3].loop.Stop()
	for _, n := range c.nodes[:3] {
		siblings[n.self].hasStayedUp = true
		n.restartProcess()
	}

	n := c.nodes[0]
	height := n.log.NextHeight()
	require.True(t, c.RunUntil(4*n.options.Consensus.LongFenceGrace, func() bool { return n.log.NextHeight() > height+1 }))
}
