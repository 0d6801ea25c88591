package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func launchVoteTreeCluster(t *testing.T, memberCount, observerCount int) *cluster {
	t.Helper()
	c := newCluster(1, memberCount, observerCount)
	c.proposalOptions.VoteTreeMinMembers = 1
	c.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = time.Hour })
	startCluster(t, c).runFor(4 * time.Second)
	return c
}

func (c *cluster) sumCounters(getCounter func(*Counters) uint64) (sum uint64) {
	for _, n := range c.nodes {
		sum += getCounter(&n.machine.counters)
	}
	return sum
}

func getMarginMisses(counters *Counters) uint64 { return counters.MarginMisses }

func TestVotesThroughTheTreeSpareTheLeaderMostMessages(t *testing.T) {
	t.Parallel()
	const batchCount = 50
	countLeaderMessages := func(usesTree bool) int {
		c := launchVoteTreeCluster(t, 40, 0)
		leader, leaderCount, totalCount := c.findLeader(), 0, 0
		if !usesTree {
			leader.machine.config.Proposals.VoteTreeMinMembers = 41
		}
		require.True(t, c.runBatches(2, time.Second))
		c.filter = func(from, to *node, _ message) bool {
			if from != to {
				totalCount++
			}
			if (from == leader) != (to == leader) {
				leaderCount++
			}
			return true
		}
		start, missCount := c.now, c.sumCounters(getMarginMisses)
		require.True(t, c.runBatches(batchCount, time.Minute))
		t.Logf("tree %t: %d messages per batch on the leader, %d in all, %s per batch",
			usesTree, leaderCount/batchCount, totalCount/batchCount, c.now.Sub(start)/batchCount-c.batchInterval)
		require.Equal(t, missCount, c.sumCounters(getMarginMisses))
		require.Len(t, leader.machine.Status().ActiveMembers, 40)
		return leaderCount / batchCount
	}
	require.GreaterOrEqual(t, countLeaderMessages(false), 5*39)
	require.Less(t, countLeaderMessages(true), 2*39)
}

func TestFaultyBundlesCostNeitherTheRoundNorTheMargin(t *testing.T) {
	t.Parallel()
	alterVotes := func(alter func(*voteMessage)) func(message) bool {
		return func(sent message) bool {
			if bundle, isBundle := sent.(*voteBundle); isBundle {
				for index := range bundle.votes {
					alter(&bundle.votes[index])
				}
			}
			return true
		}
	}
	for name, filter := range map[string]func(message) bool{
		"dropped votes":        func(sent message) bool { return sent.getKind() != kindVoteBundle },
		"dropped certificates": func(sent message) bool { return sent.getKind() != kindLock && sent.getKind() != kindCommit },
		"forged signatures":    alterVotes(func(vote *voteMessage) { vote.vote.Signature[0]++ }),
		"another batch":        alterVotes(func(vote *voteMessage) { vote.headerHash[0]++ }),
		"other members":        alterVotes(func(vote *voteMessage) { vote.vote.Member += 7 }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := launchVoteTreeCluster(t, 40, 0)
			leader, timeoutCount, missCount := c.findLeader(), c.countTimeouts(), c.sumCounters(getMarginMisses)
			c.filter = func(from, _ *node, sent message) bool { return from == leader || from.index >= 8 || filter(sent) }
			gap := c.measureLongestGap(40)
			t.Log(gap)
			require.Less(t, gap, 200*time.Millisecond)
			require.Positive(t, leader.machine.counters.TreeFallbacks)
			require.Equal(t, timeoutCount, c.countTimeouts())
			require.Equal(t, missCount, c.sumCounters(getMarginMisses))
			for _, n := range c.nodes {
				require.Empty(t, n.conflicts)
			}
		})
	}
}

func TestArchiveGetsEachCertificateOfATree(t *testing.T) {
	t.Parallel()
	c := launchVoteTreeCluster(t, 16, 1)
	archive := c.nodes[16]
	c.archives = []protocol.PublicKey{archive.signer.PublicKey()}
	for range 10 {
		require.True(t, c.runBatches(1, time.Second))
		c.runFor(c.maxDelay)
		require.Equal(t, c.certifiedHeight, archive.machine.HighestCertificate().Header.Height)
	}
}

func TestRandomSchedulesWithVotesThroughTheTreeAreSafeAndLive(t *testing.T) {
	t.Parallel()
	for _, profile := range []faultProfile{profileDiskLoss, profileByzantine, profileMassWipe} {
		for _, memberCount := range []int{4, 7} {
			t.Run(fmt.Sprintf("%s/%d", profile, memberCount), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
					s := newSchedule(seed, memberCount, profile)
					s.proposalOptions.VoteTreeMinMembers = 1
					require.NoError(t, s.runSchedule(), "seed %d", seed)
				}
			})
		}
	}
}
