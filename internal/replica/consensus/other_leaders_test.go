package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchWithOtherLeader returns four members, of which the first follower leads another partition.
func launchWithOtherLeader(t *testing.T) *cluster {
	c := launchCluster(t, 1, 4, 0)
	config := &c.findLeader().machine.config
	tip := protocol.Header{Partition: config.Partition + 1, Leadership: protocol.Leadership{Leader: c.listFollowers()[0].machine.committee.self}}
	config.ListHostedTips = func() []*protocol.Header { return []*protocol.Header{&tip} }
	return c
}

func TestOtherLeaderGetsTheLastCopyOfAProposal(t *testing.T) {
	t.Parallel()
	c := launchWithOtherLeader(t)

	recipients := c.findLeader().machine.tree.listDirectRecipients()

	followers := c.listFollowers()
	require.Equal(t, []protocol.PublicKey{followers[1].machine.key, followers[2].machine.key, followers[0].machine.key}, recipients)
}

func TestOnlyALongWaitForAnotherLeaderHoldsTheNextProposal(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		followerIndex             int
		prepareDelay, commitDelay time.Duration
		expectsHold               bool
	}{
		"other leader completes the margin late": {commitDelay: 60 * time.Millisecond, expectsHold: true},
		"other leader misses the margin":         {commitDelay: 200 * time.Millisecond, expectsHold: true},
		"short wait for the other leader":        {commitDelay: 10 * time.Millisecond},
		"other leader is silent":                 {prepareDelay: time.Second, commitDelay: time.Second},
		"late member leads nothing":              {followerIndex: 1, commitDelay: 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := launchWithOtherLeader(t)
			leader, late, delay := c.findLeader(), c.listFollowers()[test.followerIndex], test.prepareDelay
			c.filter = func(from, _ *node, sent message) bool {
				if vote, isVote := sent.(*voteMessage); isVote && from == late && vote.phase == protocol.PhaseCommit {
					delay = test.commitDelay
				}
				return true
			}
			c.getDelay = func(from, _ *node) time.Duration {
				if from == late {
					return delay
				}
				return 0
			}

			require.True(t, c.runBatches(1, time.Second))

			require.Equal(t, test.expectsHold, leader.machine.GetProposalHoldEnd().After(c.now))
		})
	}
}

func TestOtherLeaderThatIsAlwaysLateCausesOneHoldPerRoundTimeout(t *testing.T) {
	t.Parallel()
	c := launchWithOtherLeader(t)
	leader, late, start, holdCount := c.findLeader(), c.listFollowers()[0], c.now, 0
	var delay time.Duration
	c.filter = func(from, _ *node, sent message) bool {
		delay = 0
		if vote, isVote := sent.(*voteMessage); isVote && from == late && vote.phase == protocol.PhaseCommit {
			delay = 70 * time.Millisecond
		}
		return true
	}
	c.getDelay = func(_, _ *node) time.Duration { return delay }

	for range 6 {
		require.True(t, c.runBatches(1, time.Second))
		if leader.machine.GetProposalHoldEnd().After(c.now) {
			holdCount++
		}
	}

	require.Positive(t, holdCount)
	require.LessOrEqual(t, holdCount, 1+int(c.now.Sub(start)/c.timing.RoundTimeout))
}

func TestBackwardClockStepEndsAProposalHold(t *testing.T) {
	t.Parallel()
	c := launchWithOtherLeader(t)
	machine, steppedTime := c.findLeader().machine, c.now.Add(-time.Hour)
	machine.proposalHoldEnd = c.now

	machine.Tick(steppedTime)

	require.False(t, machine.GetProposalHoldEnd().After(steppedTime))
}

func TestLeadersThatResignTogetherNameDifferentSuccessors(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	c.runFor(5 * time.Second)
	machine, order := c.findLeader().machine, newRotation(4)
	// chooseSuccessor runs the choice of leader in partition, which sees only the other partition's current leader.
	chooseSuccessor := func(partition protocol.PartitionID, leader, otherLeader protocol.MemberIndex) protocol.MemberIndex {
		header, otherTip := machine.tip.Header, machine.tip.Header
		otherTip.Partition, otherTip.Leadership = 1-partition, protocol.Leadership{Leader: otherLeader}
		otherTip.Leadership.PastLeaders.Add(otherLeader)
		machine.config.Partition, machine.leadership.resigning = partition, true
		machine.config.ListHostedTips = func() []*protocol.Header { return []*protocol.Header{&otherTip} }
		rules := &termRules{committee: machine.committee, header: &header, next: machine.committee.record, current: protocol.Leadership{Leader: leader}}
		rules.current.PastLeaders.Add(leader)
		return machine.leadership.chooseLeader(machine.leadership.listLeaderChoices(rules), 0)
	}
	first := machine.committee.self
	for step := uint64(1); step < 4; step++ {
		second := order.getSuccessor(first, step)
		require.NotEqual(t, chooseSuccessor(0, first, second), chooseSuccessor(1, second, first), "step %d", step)
	}
}
