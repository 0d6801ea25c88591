package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func launchTreeCluster(t *testing.T, memberCount int) *cluster {
	t.Helper()
	c := launchCluster(t, 1, memberCount, 0)
	for _, n := range c.nodes {
		n.machine.config.Proposals.ForcesTree = true
	}
	return c
}

func TestForwardersDeliverOneCopyToEachVoter(t *testing.T) {
	t.Parallel()
	c := launchTreeCluster(t, 40)
	sentCounts, receivedCounts := map[*node]int{}, map[*node]int{}
	c.filter = func(from, to *node, sent message) bool {
		if sent.getKind() == kindProposal || sent.getKind() == kindBodyResponse {
			sentCounts[from]++
			receivedCounts[to]++
		}
		return true
	}
	require.True(t, c.runBatches(1, time.Second))
	require.Equal(t, 6, sentCounts[c.findLeader()])
	for _, n := range c.listFollowers() {
		require.Equal(t, 1, receivedCounts[n])
		require.LessOrEqual(t, sentCounts[n], 6)
	}
}

func TestLeaderUsesTheTreeIfItsOwnCopiesWouldTakeLongerThanAHop(t *testing.T) {
	t.Parallel()
	leaders := map[int]*Machine{}
	for _, memberCount := range []int{4, 40} {
		leaders[memberCount] = launchCluster(t, 1, memberCount, 0).findLeader().machine
	}
	for name, test := range map[string]struct {
		memberCount, voterLoadPercent, proposalBytes int
		spareCores                                   float64
		expectsTree                                  bool
	}{
		"busy single core":             {40, 34, 85_000, 0.2, true},
		"the same, with the tree":      {40, 34, 85_000, 0.5, true},
		"the same, small proposal":     {40, 34, 2000, 0.2, false},
		"idle cores":                   {40, 5, 85_000, 3.8, false},
		"busy cores and busy voters":   {40, 70, 85_000, 1.2, false},
		"the same, large proposal":     {40, 70, 260_000, 1.2, true},
		"four members, large proposal": {4, 70, 260_000, 0.2, false},
		"four members save no copy":    {4, 5, 4_000_000, 0.15, false},
	} {
		leader := leaders[test.memberCount]
		leader.config.GetSpareCores = func() float64 { return test.spareCores }
		for member := range leader.reports.members {
			leader.reports.members[member].report.loadPercent = uint8(test.voterLoadPercent)
		}
		require.Equal(t, test.expectsTree, len(leader.tree.selectForwarders(test.proposalBytes)) > 0, name)
	}
}

func TestSlowMembersDoNotForward(t *testing.T) {
	t.Parallel()
	c := launchTreeCluster(t, 16)
	slow := c.listFollowers()[:3]
	c.getDelay = func(from, _ *node) time.Duration {
		if slices.Contains(slow, from) {
			return 20 * time.Millisecond
		}
		return 0
	}
	require.True(t, c.runBatches(40, 5*time.Second))
	forwarders := map[int]bool{}
	c.filter = func(from, _ *node, sent message) bool {
		if sent.getKind() == kindProposal {
			forwarders[from.index] = true
		}
		return true
	}
	require.True(t, c.runBatches(16, 5*time.Second))
	require.Greater(t, len(forwarders), 8)
	for _, n := range slow {
		require.NotContains(t, forwarders, n.index)
	}
}

func TestSlowMembersOfABareQuorumNeitherForwardNorLead(t *testing.T) {
	t.Parallel()
	c := launchTreeCluster(t, 16)
	followers := c.listFollowers()
	slow := followers[5:8]
	for _, n := range followers[:5] {
		n.killProcess()
	}
	c.getDelay = func(from, _ *node) time.Duration {
		if slices.Contains(slow, from) {
			return 20 * time.Millisecond
		}
		return 0
	}
	require.True(t, c.runBatches(50, 10*time.Second))
	leader := c.findLeader().machine

	forwarders := leader.tree.listForwarderCandidates()
	for _, n := range slow {
		member := n.machine.committee.self
		require.GreaterOrEqual(t, slices.Index(forwarders, member), leader.committee.countForwarders())
		require.Equal(t, rankSlow, leader.leadership.rankMember(member, 0))
	}
}

func TestFaultyForwardersCauseNoTimeout(t *testing.T) {
	t.Parallel()
	for name, filterCopy := range map[string]func(*proposalMessage) bool{
		"dropped":          func(*proposalMessage) bool { return false },
		"altered header":   func(p *proposalMessage) bool { p.header.ReplayFrom++; return true },
		"altered body":     func(p *proposalMessage) bool { p.body = []byte("altered"); return true },
		"altered evidence": func(p *proposalMessage) bool { p.evidence = []byte("altered"); return true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchTreeCluster(t, 16)
			leader, timeoutCount := c.findLeader(), c.countTimeouts()
			c.filter = func(from, _ *node, sent message) bool {
				proposal, isProposal := sent.(*proposalMessage)
				return !isProposal || from == leader || filterCopy(proposal)
			}
			const batchCount, leafCount = 10, 11
			gap := c.measureLongestGap(batchCount)
			t.Log(gap)
			require.Less(t, gap, 120*time.Millisecond)
			require.Equal(t, timeoutCount, c.countTimeouts())
			var fallbackCount uint64
			for _, n := range c.nodes {
				require.Empty(t, n.conflicts)
				fallbackCount += n.machine.counters.TreeFallbacks
			}
			require.EqualValues(t, batchCount*leafCount, fallbackCount)
		})
	}
}

func TestLeavesStopRequestingProposalsThatEveryForwarderDeliversLate(t *testing.T) {
	t.Parallel()
	c := launchTreeCluster(t, 16)
	countFallbacks := func(batchCount protocol.BatchHeight) (count uint64) {
		for _, n := range c.nodes {
			n.machine.counters.TreeFallbacks = 0
		}
		require.True(t, c.runBatches(batchCount, 10*time.Second))
		for _, n := range c.nodes {
			count += n.machine.counters.TreeFallbacks
		}
		return count
	}
	c.getDelay = func(_, _ *node) time.Duration { return 50 * time.Millisecond }
	require.NotZero(t, countFallbacks(20))
	require.Zero(t, countFallbacks(10))

	c.getDelay = nil
	countFallbacks(30)
	for _, n := range c.listFollowers() {
		require.Equal(t, n.machine.config.Proposals.ForwarderWait, waitToCopyDelayRatio*n.machine.tree.typicalCopyDelay)
	}
}

func TestForwarderForwardsOnlyForLeaderAndOncePerHeight(t *testing.T) {
	t.Parallel()
	c := launchTreeCluster(t, 7)
	leader, forwarder, other, proposal := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1], buildProposal(t, c)
	listForwarded := func(from *node) []Message {
		require.NoError(t, deliverMessage(from, forwarder, proposal))
		return slices.DeleteFunc(forwarder.machine.TakeOutput().ImmediateMessages, func(sent Message) bool {
			return messageKind(sent.Payload[1]) != kindProposal
		})
	}
	proposal.forwarders = []protocol.MemberIndex{forwarder.machine.committee.self}
	require.Empty(t, listForwarded(leader), "too few forwarders")
	proposal.forwarders = append(proposal.forwarders, other.machine.committee.self)
	require.Empty(t, listForwarded(other))
	require.Len(t, listForwarded(leader), 1)
	require.Empty(t, listForwarded(leader))
}
