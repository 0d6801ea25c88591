package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	// Any five terms of version 2 include a whole cycle of three.
	for version, termCount := range map[uint32]int{protocol.Version1: 4, protocol.Version2: 5} {
		c := newCluster(1, 4, 0)
		c.changeEpochs(func(record *protocol.EpochRecord) { record.ProtocolVersion = version })
		requireHandoversAroundDeadMember(t, startCluster(t, c), termCount)
	}
}

func requireHandoversAroundDeadMember(t *testing.T, c *cluster, termCount int) {
	c.batchInterval = time.Second
	c.nodes[3].killProcess()
	c.runFor(5 * time.Second)
	timeoutCount, leaders := c.countTimeouts(), map[int]bool{}
	for range termCount {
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

// launchWithShortTerms returns a cluster whose members have all been voting for several terms.
func launchWithShortTerms(t *testing.T, memberCount int) *cluster {
	t.Helper()
	c := newCluster(1, memberCount, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = shortTerm })
	startCluster(t, c).runFor(3 * shortTerm)
	return c
}

const shortTerm = 1500 * time.Millisecond

// listLeaders returns the indexes of the members that the batches of the next termCount slots name.
func (c *cluster) listLeaders(termCount int) map[int]bool {
	leaders, first := map[int]bool{}, c.certifiedHeight+1
	c.runFor(time.Duration(termCount) * shortTerm)
	for height := first; height <= c.certifiedHeight; height++ {
		leaders[int(c.certified[height].Header.Leadership.Leader)] = true
	}
	return leaders
}

func TestUnfitMembersDoNotLead(t *testing.T) {
	t.Parallel()
	const memberCount = 16
	isUnfit := func(n *node) bool { return n.index%4 == 0 }
	for name, makeUnfit := range map[string]func(*node){
		"withdrawn":     func(n *node) { n.machine.SetReadyToLead(n.getTime(), false) },
		"busy":          func(n *node) { n.machine.SetLoad(90) },
		"slow host":     func(n *node) { n.machine.SetLoad(35) },
		"collects soon": func(n *node) { n.machine.SetGCForecast(GCSoon) },
		"slow": func(n *node) {
			n.cluster.getDelay = func(from, _ *node) time.Duration {
				if isUnfit(from) {
					return 20 * time.Millisecond
				}
				return 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchWithShortTerms(t, memberCount)
			for _, n := range c.nodes {
				n.machine.SetLoad(10 + n.index)
				if isUnfit(n) {
					n.scheduleInput(0, func() { makeUnfit(n) })
				}
			}
			c.runFor(3 * shortTerm)
			timeoutCount, leaders := c.countTimeouts(), c.listLeaders(2*memberCount)
			for _, n := range c.nodes {
				require.Equal(t, !isUnfit(n), leaders[n.index], "member %d", n.index)
			}
			require.Equal(t, timeoutCount, c.countTimeouts())
		})
	}
}

func TestLeaderHandsOverBeforeAGarbageCollection(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 16, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = 10 * time.Minute })
	startCluster(t, c)
	for _, n := range c.nodes {
		n.machine.SetLoad(30)
		n.machine.SetGCForecast(GCSoon)
	}
	c.runFor(3 * time.Second)
	leader, fit, timeoutCount := c.findLeader(), c.listFollowers()[7], c.countTimeouts()
	leader.machine.SetGCForecast(GCImminent)
	c.runFor(2 * time.Second)
	require.Equal(t, leader.index, c.findLeader().index, "no member is fit")

	fit.machine.SetGCForecast(GCDistant)
	c.runFor(2 * time.Second)
	require.Equal(t, fit.index, c.findLeader().index)
	require.Equal(t, timeoutCount, c.countTimeouts())
}

func TestLeaderThatKeepsTermsNeverHandsOverWithinASlot(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 16, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = 10 * time.Minute })
	startCluster(t, c)
	c.runFor(3 * time.Second)
	leader := c.findLeader()
	leader.machine.config.Proposals.KeepsTerms = true

	leader.machine.SetGCForecast(GCImminent)
	c.runFor(2 * time.Second)
	require.Equal(t, leader.index, c.findLeader().index, "before a garbage collection")

	leader.machine.ResignLeadership()
	c.runFor(2 * time.Second)
	require.Equal(t, leader.index, c.findLeader().index, "after a slow batch")

	leader.machine.config.Proposals.KeepsTerms = false
	c.runFor(2 * time.Second)
	require.NotEqual(t, leader.index, c.findLeader().index)
}

func TestWithdrawnLeaderIsWipedWithoutATimeout(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 16} {
		c := launchWithShortTerms(t, memberCount)
		c.batchInterval = time.Second
		leader, timeoutCount := c.findLeader(), c.countTimeouts()
		timeoutCount -= leader.machine.counters.Timeouts
		leader.scheduleInput(0, func() { leader.machine.SetReadyToLead(c.now, false) })
		require.True(t, c.runUntil(2*time.Second, func() bool { return leader.machine.Status().HasWithdrawn }))
		c.batchInterval = 200 * time.Millisecond
		require.NotContains(t, c.listLeaders(2*memberCount), leader.index)
		leader.killProcess()
		require.NotContains(t, c.listLeaders(2*memberCount), leader.index)
		require.Equal(t, timeoutCount, c.countTimeouts())

		leader.restartWithDisk(disk{})
		require.Contains(t, c.listLeaders(2*memberCount), leader.index)
	}
}

func TestMembersLeadInTurnIfAllHaveWithdrawn(t *testing.T) {
	t.Parallel()
	c := launchWithShortTerms(t, 7)
	for _, n := range c.nodes {
		n.scheduleInput(0, func() { n.machine.SetReadyToLead(c.now, false) })
	}
	c.runFor(shortTerm)
	timeoutCount := c.countTimeouts()
	require.Len(t, c.listLeaders(14), 7)
	require.Equal(t, timeoutCount, c.countTimeouts())
	require.False(t, c.findLeader().machine.IsBatchAwaited(), "a handover would gain nothing")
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
