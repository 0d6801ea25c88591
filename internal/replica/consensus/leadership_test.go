package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Every duration in these tests is simulated time.

func (c *cluster) countTimeouts() (count uint64) {
	for _, n := range c.nodes {
		if n.machine != nil {
			count += n.machine.Status().Counters.Timeouts
		}
	}
	return count
}

// measureLongestGap returns the longest time between two of the next batchCount batches.
func (c *cluster) measureLongestGap(batchCount int) (longest time.Duration) {
	for range batchCount {
		start := c.now
		c.runBatches(1, time.Minute)
		longest = max(longest, c.now.Sub(start))
	}
	return longest
}

func TestFailedLeaderIsReplacedWithinItsBound(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failLeader func(*node)
		maxGap     time.Duration
	}{
		"killed":  {(*node).killProcess, 300 * time.Millisecond},
		"wiped":   {func(n *node) { n.disk = disk{}; n.startProcess() }, 300 * time.Millisecond},
		"paused":  {func(n *node) { n.pausedUntil = n.cluster.now.Add(time.Hour) }, time.Second},
		"cut off": {func(n *node) { n.side = 1 }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, memberCount := range []int{4, 40} {
				c := launchCluster(t, 1, memberCount, 0)
				test.failLeader(c.findLeader())
				gap := c.measureLongestGap(5)
				t.Logf("%d members: gap %s", memberCount, gap)
				require.Less(t, gap, test.maxGap)
			}
		})
	}
}

func TestLeaderAndTwelveOthersCutOffCostUnderOneSecond(t *testing.T) {
	t.Parallel()
	// successorCount of the twelve are the leaders of the next rounds.
	for _, successorCount := range []protocol.Round{0, 3, 6, 12} {
		c := launchCluster(t, 1, 40, 0)
		m := c.findLeader().machine
		for round := range protocol.Round(14) {
			if round != successorCount+1 {
				c.nodes[m.committee.findLeader(&m.tip.Header, round)].side = 1
			}
		}
		gap := c.measureLongestGap(3)
		t.Logf("%d successors: gap %s", successorCount, gap)
		require.Less(t, gap, time.Second)
	}
}

func TestHandoversCostNoTimeoutAndSkipDeadMember(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.batchInterval = time.Second
	c.nodes[3].killProcess()
	c.runFor(5 * time.Second)
	timeoutCount, leaders := c.countTimeouts(), map[int]bool{}
	for range 4 {
		c.runFor(protocol.DefaultLeaderTerm)
		leaders[c.findLeader().index] = true
	}
	require.Equal(t, map[int]bool{0: true, 1: true, 2: true}, leaders)
	require.Equal(t, timeoutCount, c.countTimeouts())
	require.True(t, c.nodes[0].machine.Status().MarginMissed)

	c.startStoppedNodes()
	require.NoError(t, c.runUntilVoting(2*time.Second))
	c.runFor(4 * time.Second)
	require.False(t, c.nodes[0].machine.Status().MarginMissed)
}

func TestSlowMembersOfLargeCommitteeDoNotLead(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 40, 0)
	m := c.findLeader().machine
	isSlow := func(member protocol.MemberIndex) bool { return member%4 == 0 }
	certificate := protocol.Certificate{Header: m.tip.Header}
	for member := range protocol.MemberIndex(40) {
		if certificate.Header.Leadership.Active.Add(member); !isSlow(member) {
			certificate.Votes = append(certificate.Votes, protocol.Vote{Member: member})
		}
	}
	for range 100 {
		m.leadership.recordInclusions(&certificate)
	}
	header, leaders := certificate.Header, map[protocol.MemberIndex]bool{}
	for range 40 {
		header.Timestamp = header.Timestamp.Add(protocol.DefaultLeaderTerm)
		choices, termStart := m.leadership.computeTerm(&header, m.committee.record, 0, false)
		leader := m.leadership.chooseLeader(choices)
		require.False(t, isSlow(leader) || leader == m.committee.self, "member %d", leader)
		leaders[leader] = true

		acceptedCount := 0
		for header.Leadership.Leader = range protocol.MemberIndex(40) {
			if header.Leadership.TermStart = termStart; m.leadership.checkLeadership(&header, 0) == nil {
				acceptedCount++
			}
		}
		require.Equal(t, 5, acceptedCount)
	}
	require.GreaterOrEqual(t, len(leaders), 29)
}

func TestResignationCostsNoTimeout(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader, timeoutCount := c.findLeader(), c.countTimeouts()
	leader.machine.ResignLeadership()
	require.True(t, c.runBatches(3, time.Second))
	require.NotSame(t, leader, c.findLeader())
	require.Equal(t, timeoutCount, c.countTimeouts())
}

func TestCertifyingLeaderIsReplacedOnlyWhenMoreThanFSuspectIt(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	leader := c.findLeader()
	for _, n := range c.listFollowers()[:3] {
		require.Same(t, leader, c.findLeader())
		require.Len(t, leader.machine.Status().ActiveMembers, 7)
		n.scheduleInput(0, func() { n.machine.SuspectLeader(c.now) })
		c.runFor(time.Second)
	}
	require.NotSame(t, leader, c.findLeader())
	timeoutCount := c.countTimeouts()
	c.runFor(2 * time.Second)
	require.Equal(t, timeoutCount, c.countTimeouts())
}

func TestLeaderThatOnlySendsHeartbeatsIsReplaced(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	leader := c.findLeader()
	leader.proposalScheduled, leader.machine.config.Timing.maxIdle = true, time.Hour
	c.afterInput = func(*node) { leader.proposalScheduled = true }
	require.True(t, c.runBatches(2, 3*time.Second))
	require.NotSame(t, leader, c.findLeader())
}

func TestRoundTimeoutAdaptsToOverloadAndBack(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 0)
	c.maxDelay = 1500 * time.Millisecond
	require.True(t, c.runBatches(3, 3*time.Minute))
	timeoutCount := c.countTimeouts()
	require.True(t, c.runBatches(20, 5*time.Minute))
	require.Equal(t, timeoutCount, c.countTimeouts())

	c.maxDelay, c.batchInterval = 4*time.Millisecond, time.Second
	require.True(t, c.runUntil(5*time.Minute, func() bool { return c.nodes[0].machine.timer.timeout == c.timing.RoundTimeout }))
}

func TestBatchesAreCertifiedUnderHeavyLoss(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 7, 1)
	c.lossProbability = 0.5
	require.True(t, c.runBatches(10, 10*time.Minute))
	require.NoError(t, c.runUntilVoting(10*time.Minute))
}

func TestEveryMemberLeadsOneOfAnyConsecutiveRounds(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(1, 100).Draw(t, "memberCount")
		members := &committee{keys: make([]protocol.PublicKey, memberCount)}
		drawMember := rapid.Uint16Range(0, uint16(memberCount-1))
		parent := &protocol.Header{Height: 1}
		parent.Leadership.Leader = protocol.MemberIndex(drawMember.Draw(t, "leader"))
		for _, member := range rapid.SliceOf(drawMember).Draw(t, "active") {
			parent.Leadership.Active.Add(protocol.MemberIndex(member))
		}
		firstRound, leaders := rapid.IntRange(0, 1000).Draw(t, "firstRound"), map[protocol.MemberIndex]bool{}
		for offset := range memberCount {
			leaders[members.findLeader(parent, protocol.Round(firstRound+offset))] = true
		}
		require.Len(t, leaders, memberCount)
	})
}

func TestScheduleSpreadsPartitionsEvenly(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memberCount, partitionCount := rapid.IntRange(1, 100).Draw(t, "memberCount"), rapid.IntRange(1, 64).Draw(t, "partitionCount")
		l := leadership{view: &view{tip: hashCertificate(&protocol.Certificate{}), committee: &committee{}}}
		l.network = &protocol.Network{Parameters: protocol.Parameters{PartitionCount: partitionCount}}
		next := &protocol.EpochRecord{Members: make([]protocol.Member, memberCount)}
		header := &protocol.Header{Timestamp: protocol.Timestamp(rapid.Int64Range(0, 1<<42).Draw(t, "timestamp"))}
		ledCounts := make([]int, memberCount)
		for header.Partition = range protocol.PartitionID(partitionCount) {
			choices, _ := l.computeTerm(header, next, 0, false)
			leader := choices[0]
			ledCounts[leader]++
			require.LessOrEqual(t, ledCounts[leader], (partitionCount+memberCount-1)/memberCount)
		}
	})
}
