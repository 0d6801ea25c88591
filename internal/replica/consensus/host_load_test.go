package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchBusyCluster returns 16 members whose loads are all within slowLoadExcess of the median, and fall with the index.
func launchBusyCluster(t *testing.T) *cluster {
	c := newCluster(1, 16, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = time.Hour })
	startCluster(t, c)
	for _, n := range c.nodes {
		n.machine.SetLoad(75 - n.index)
	}
	c.runFor(5 * time.Second)
	return c
}

// resignLeader returns the next leader, once that has certified two batches.
func resignLeader(t *testing.T, c *cluster) *node {
	previous := c.findLeader()
	previous.machine.ResignLeadership()
	require.True(t, c.runBatches(4, 5*time.Second))
	require.NotEqual(t, previous.index, c.findLeader().index)
	return c.findLeader()
}

func TestLeadersThatResignEarlyNameTheLeastLoadedEligibleMember(t *testing.T) {
	t.Parallel()
	c := launchBusyCluster(t)
	for range 4 {
		machine := c.findLeader().machine
		expected := -1
		for member := range protocol.MemberIndex(len(c.nodes)) {
			if !machine.tip.Header.Leadership.PastLeaders.Contains(member) && !machine.leadership.missesCertificates(member) {
				expected = int(member)
			}
		}
		require.Equal(t, expected, resignLeader(t, c).index)
	}
}

func TestNewLeaderKnowsEveryLoadBeforeTheReportInterval(t *testing.T) {
	t.Parallel()
	c := launchBusyCluster(t)
	startTime := c.now

	leader := resignLeader(t, c)

	require.Less(t, c.now.Sub(startTime), c.timing.ReportInterval/2)
	for _, n := range c.listFollowers() {
		require.Equal(t, 75-n.index, leader.machine.reports.getLoad(protocol.MemberIndex(n.index)), "member %d", n.index)
	}
}

func TestPartitionsOfOneHostNameDifferentLeadersForASlot(t *testing.T) {
	t.Parallel()
	const partitionCount = 4
	machine := launchBusyCluster(t).findLeader().machine
	network := *machine.network
	network.PartitionCount, machine.network = partitionCount, &network
	machine.config.ListHostedTips = func() []*protocol.Header { return make([]*protocol.Header, partitionCount) }
	clear(machine.leadership.missRates)
	choices := newRotation(16).listMembers(0, func(protocol.MemberIndex) bool { return true })

	var firstLeaders []protocol.MemberIndex
	for slot := range protocol.Timestamp(partitionCount) {
		var leaders []protocol.MemberIndex
		for partition := range protocol.PartitionID(partitionCount) {
			machine.config.Partition = partition
			leaders = append(leaders, machine.leadership.chooseLeader(choices, slot))
		}
		require.ElementsMatch(t, []protocol.MemberIndex{12, 13, 14, 15}, leaders, "slot %d", slot)
		firstLeaders = append(firstLeaders, leaders[0])
	}
	require.ElementsMatch(t, []protocol.MemberIndex{12, 13, 14, 15}, firstLeaders)
}

func TestBusyHostsAndOtherLeadersAreTheLastForwarders(t *testing.T) {
	t.Parallel()
	c := launchBusyCluster(t)
	machine, busy, otherLeader := c.findLeader().machine, c.listFollowers()[0].machine, c.listFollowers()[1].machine
	busy.SetLoad(95)
	c.runFor(2 * c.timing.ReportInterval)
	tip := protocol.Header{Partition: machine.config.Partition + 1, Leadership: protocol.Leadership{Leader: otherLeader.committee.self}}
	machine.config.ListHostedTips = func() []*protocol.Header { return []*protocol.Header{&tip} }
	clear(machine.leadership.missRates)
	for member := range machine.activity.members {
		machine.activity.members[member].lastVoteHeight = machine.tip.Header.Height
	}

	candidates := machine.tree.listForwarderCandidates()

	require.Len(t, candidates, len(c.nodes)-1)
	slices.Reverse(candidates)
	require.ElementsMatch(t, []protocol.MemberIndex{busy.committee.self, otherLeader.committee.self}, candidates[:2])
}

func TestUnfitMembersDoNotLeadEvenWithTheLowestLoads(t *testing.T) {
	t.Parallel()
	const memberCount = 16
	isUnfit := func(n *node) bool { return n.index%4 == 0 }
	for name, makeUnfit := range map[string]func(*node){
		"withdrawn":     func(n *node) { n.machine.SetReadyToLead(n.getTime(), false) },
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
				n.machine.SetLoad(60 + n.index/4)
				if isUnfit(n) {
					n.machine.SetLoad(5)
					n.scheduleInput(0, func() { makeUnfit(n) })
				}
			}
			c.runFor(3 * shortTerm)
			timeoutCount, leaders := c.countTimeouts(), c.listLeaders(2*memberCount)
			for index := range leaders {
				require.False(t, isUnfit(c.nodes[index]), "member %d", index)
			}
			require.Equal(t, timeoutCount, c.countTimeouts())
		})
	}
}
