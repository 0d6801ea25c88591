package proposer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerAllowsOneBurstBeyondItsRate(t *testing.T) {
	const interval = 40 * time.Millisecond
	random, pacer, now := rand.New(rand.NewPCG(1, 0)), batchPacer{}, time.Unix(1e9, 0)
	var times []time.Time
	longestBurst := 0
	for range 1000 {
		if random.IntN(10) == 0 {
			now = now.Add(time.Duration(random.Int64N(int64(10 * interval))))
		}
		now = selectLatest(now, pacer.getNextTokenTime())
		pacer.recordProposal(now, interval)
		times = append(times, now)
		for index, earlier := range times {
			count := len(times) - index
			require.GreaterOrEqual(t, now.Sub(earlier)+time.Microsecond, time.Duration(count-burstBatches)*interval)
			if earlier.Equal(now) {
				longestBurst = max(longestBurst, count)
			}
		}
	}
	require.Equal(t, burstBatches, longestBurst)
}

func TestProposalsWithoutTokensDelayTheNextByOneInterval(t *testing.T) {
	pacer, now := batchPacer{}, time.Unix(1e9, 0)
	for range 100 {
		pacer.recordProposal(now, time.Second)
	}
	require.Equal(t, now.Add(time.Second), pacer.getNextTokenTime())
}

func TestFailoverAllowsOneBurst(t *testing.T) {
	policy, now, hasWork := NewPolicy(Config{BatchInterval: time.Second}), time.Unix(1, 0), func() bool { return true }
	countProposals := func() (count int) {
		for ; !now.Before(policy.FindProposalTime(now, hasWork, hasWork)); count++ {
			policy.RecordProposal(now)
		}
		return count
	}
	require.Equal(t, burstBatches, countProposals())
	require.Zero(t, countProposals())
	policy.RecordFailover()
	require.Equal(t, burstBatches, countProposals())
}

func TestIntervalOfFortyMembersFollowsTheSpareCores(t *testing.T) {
	for spareCores, expectedMilliseconds := range map[float64]float64{0.01: 250, 0.15: 174, 0.5: 40, 1: 15, 3: 5} {
		require.InDelta(t, expectedMilliseconds, ComputeInterval(40, 6, spareCores).Seconds()*1000, 0.5, "%v spare cores", spareCores)
	}
}

func TestIntervalOfANodeWithOnePartitionOmitsTheCostOfLeading(t *testing.T) {
	require.InDelta(t, 29, ComputeInterval(40, 1, 0.15).Seconds()*1000, 0.5)
	require.InDelta(t, 145, ComputeInterval(40, 2, 0.15).Seconds()*1000, 0.5)
}
