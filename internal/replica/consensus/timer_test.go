package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestRoundTimeoutReturnsToNormalSoonAfterOutages(t *testing.T) {
	timing, now := DefaultTiming(), time.Unix(0, 0)
	timer := roundTimer{timing: timing, timeout: timing.RoundTimeout}
	for timer.timeout < timing.MaxRoundTimeout {
		timer.leader++
		timer.recordExpiry(now)
	}
	const step = 50 * time.Millisecond
	for range 2 * time.Second / step {
		timer.startRound(now)
		now = now.Add(step)
		timer.recordProgress(now)
		timer.decayTimeout(now)
	}
	require.Equal(t, timing.RoundTimeout, timer.timeout)
}

func TestSlowHostsCauseNoRetransmissionOrTimeout(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 16, 0)
	c.maxDelay, c.batchInterval = 120*time.Millisecond, 250*time.Millisecond
	c.runFor(20 * time.Second)
	reminderCount, timeoutCount := 0, c.countTimeouts()
	c.filter = func(_, _ *node, sent message) bool {
		if position, isPosition := sent.(*positionMessage); isPosition && position.purpose == purposeProposalNotice {
			reminderCount++
		}
		return true
	}
	require.True(t, c.runBatches(50, time.Minute))
	require.Zero(t, reminderCount)
	require.Equal(t, timeoutCount, c.countTimeouts())
}

func TestMarginWaitCoversADistantRegion(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 7, 0)
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = time.Hour })
	c.proposalOptions.BroadcastRoundTripPerMember = 0
	distant := startCluster(t, c).listFollowers()[:2]
	c.getDelay = func(from, to *node) time.Duration {
		if slices.Contains(distant, from) != slices.Contains(distant, to) {
			return 55 * time.Millisecond
		}
		return 0
	}
	c.getRoundTrip = func(from, to *node) time.Duration { return 2 * c.getDelay(from, to) }
	require.True(t, c.runBatches(2, time.Second))
	missCount := c.sumCounters(getMarginMisses)
	require.True(t, c.runBatches(20, time.Minute))
	require.Equal(t, missCount, c.sumCounters(getMarginMisses))
}

func TestOneSlowLeaderAtMostTriplesTheRoundTimeout(t *testing.T) {
	t.Parallel()
	for _, withholdsCertificates := range []bool{false, true} {
		c := newCluster(1, 7, 0)
		c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = time.Hour })
		slow, observer := startCluster(t, c).findLeader(), c.listFollowers()[0].machine
		// Each lock arrives just before the round timeout. A locked batch names its leader again, even if its round expires.
		var isDelayed bool
		c.filter = func(from, to *node, sent message) bool {
			isDelayed = from == slow && sent.getKind() == kindLock
			vote, isVote := sent.(*voteMessage)
			return !withholdsCertificates || to != slow || !isVote || vote.phase != protocol.PhaseCommit
		}
		c.getDelay = func(_, _ *node) time.Duration {
			if isDelayed {
				return observer.timer.timeout * 9 / 10
			}
			return 0
		}
		var longest time.Duration
		c.afterInput = func(*node) {
			slow.machine.timer.timeout = c.timing.MaxRoundTimeout
			longest = max(longest, observer.timer.timeout)
		}
		require.True(t, c.runBatches(10, 10*time.Minute))
		require.Equal(t, 3*c.timing.RoundTimeout, longest, "withholdsCertificates is %t", withholdsCertificates)
	}
}

func TestRoundTimeoutOfASoleMemberGrowsWithItsDelays(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 1, 0)
	c.getDelay = func(_, _ *node) time.Duration { return 4 * c.timing.RoundTimeout }

	require.True(t, c.runBatches(3, 10*time.Minute))
}

func TestRoundTimeoutPassesItsTripleOnlyAfterMoreThanFSlowLeaders(t *testing.T) {
	t.Parallel()
	const faultLimit = 4
	c := launchCluster(t, 1, 3*faultLimit+1, 0)
	timer := c.nodes[0].machine.timer
	delayTerm := func(leader protocol.MemberIndex) {
		timer.setLeader(leader, false)
		for range 5 {
			timer.recordExpiry(c.now)
		}
	}
	for term := range protocol.MemberIndex(2 * faultLimit) {
		delayTerm(term % faultLimit)
	}
	require.Equal(t, 3*c.timing.RoundTimeout, timer.timeout)

	delayTerm(faultLimit)
	delayTerm(faultLimit + 1)
	delayTerm(faultLimit + 2)
	require.Equal(t, c.timing.MaxRoundTimeout, timer.timeout)
}
