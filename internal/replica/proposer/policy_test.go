package proposer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestSlowLeaderHandsOverOnceItsExcessAddsUp(t *testing.T) {
	const typicalCost, maxBatchCount = 1000, 100
	for name, test := range map[string]struct {
		typicalDuration, ownDuration time.Duration
		ownCost                      int
		// expectedBatchCount follows the handoverBatches. It is maxBatchCount for a leader that stays.
		expectedBatchCount int
	}{
		"as fast":                       {150 * time.Millisecond, 150 * time.Millisecond, typicalCost, maxBatchCount},
		"as slow":                       {time.Second, time.Second, typicalCost, maxBatchCount},
		"40% slower":                    {50 * time.Millisecond, 70 * time.Millisecond, typicalCost, maxBatchCount},
		"twice as slow, but fast":       {10 * time.Millisecond, 20 * time.Millisecond, typicalCost, maxBatchCount},
		"twice as slow":                 {50 * time.Millisecond, 99 * time.Millisecond, 19 * typicalCost / 10, 4},
		"four times as slow":            {50 * time.Millisecond, 200 * time.Millisecond, typicalCost, 1},
		"draining a backlog":            {50 * time.Millisecond, 200 * time.Millisecond, 7 * typicalCost, maxBatchCount},
		"large batches because of that": {50 * time.Millisecond, 340 * time.Millisecond, 7 * typicalCost, 4},
	} {
		t.Run(name, func(t *testing.T) {
			policy, now := NewPolicy(Config{RoundTimeout: 500 * time.Millisecond, CensorshipTimeout: 3 * time.Second}), time.UnixMilli(1)
			runBatch := func(isOwnProposal bool, cost int, transferTime, votingTime time.Duration) (isSlow bool) {
				certificate := &protocol.Certificate{Header: protocol.Header{Timestamp: protocol.NewTimestamp(now)}}
				policy.RecordProposal(now.Add(transferTime))
				now = now.Add(transferTime + votingTime)
				_, isSlow = policy.RecordBatch(now, AppliedBatch{Certificate: certificate, Counts: engine.BodyCounts{Acks: cost}, IsOwnProposal: isOwnProposal})
				return isSlow
			}
			for range maxBatchCount {
				runBatch(false, typicalCost, test.typicalDuration, 0)
			}
			policy.RecordLeaderChange(now)
			for range handoverBatches {
				require.False(t, runBatch(true, test.ownCost, 0, test.ownDuration))
			}

			batchCount := 1
			for batchCount < maxBatchCount && !runBatch(true, test.ownCost, 0, test.ownDuration) {
				batchCount++
			}

			require.Equal(t, test.expectedBatchCount, batchCount)
		})
	}
}

func TestLeaderIsSlowOnlyInComparisonWithItsPredecessor(t *testing.T) {
	for _, test := range []struct {
		predecessorDuration, ownDuration time.Duration
		expectsSlow                      bool
	}{
		{75 * time.Millisecond, 150 * time.Millisecond, true},
		{150 * time.Millisecond, 150 * time.Millisecond, false},
		{time.Second, time.Second, true}, // The predecessor counts only up to the target duration.
	} {
		policy, now := NewPolicy(Config{RoundTimeout: 500 * time.Millisecond, CensorshipTimeout: 3 * time.Second}), time.UnixMilli(1)
		runBatch := func(isOwnProposal bool, transferTime, votingTime time.Duration) (isSlow bool) {
			certificate := &protocol.Certificate{Header: protocol.Header{Timestamp: protocol.NewTimestamp(now)}}
			policy.RecordProposal(now.Add(transferTime))
			now = now.Add(transferTime + votingTime)
			_, isSlow = policy.RecordBatch(now, AppliedBatch{Certificate: certificate, IsOwnProposal: isOwnProposal, HasSpareVoters: true})
			return isSlow
		}
		runBatch(false, test.predecessorDuration, 0)
		policy.RecordLeaderChange(now)
		for range handoverBatches {
			require.False(t, runBatch(true, 0, test.ownDuration))
		}

		require.Equal(t, test.expectsSlow, runBatch(true, 0, test.ownDuration), "%+v", test)
	}
}

func TestLeaderWithSlowBatchesAfterAnIdlePeriodHandsOverForAComparison(t *testing.T) {
	const maxBatchCount = 100
	for name, test := range map[string]struct {
		ownDuration        time.Duration
		hasSpareVoters     bool
		expectedBatchCount int
	}{
		"fast":        {50 * time.Millisecond, true, maxBatchCount},
		"slow":        {110 * time.Millisecond, true, handoverBatches + 9},
		"bare quorum": {110 * time.Millisecond, false, maxBatchCount},
	} {
		policy, now := NewPolicy(Config{RoundTimeout: 500 * time.Millisecond, CensorshipTimeout: 3 * time.Second}), time.UnixMilli(1)
		runBatch := func(isOwnProposal bool, operationCount int, duration time.Duration) (isSlow bool) {
			certificate := &protocol.Certificate{Header: protocol.Header{Timestamp: protocol.NewTimestamp(now)}}
			policy.RecordProposal(now)
			now = now.Add(duration)
			_, isSlow = policy.RecordBatch(now, AppliedBatch{
				Certificate: certificate, Counts: engine.BodyCounts{Operations: operationCount}, IsOwnProposal: isOwnProposal, HasSpareVoters: test.hasSpareVoters,
			})
			return isSlow
		}
		for range maxBatchCount {
			runBatch(false, 0, 15*time.Millisecond)
		}
		policy.RecordLeaderChange(now)

		batchCount := 1
		for batchCount < maxBatchCount && !runBatch(true, 1000, test.ownDuration) {
			batchCount++
		}

		require.Equal(t, test.expectedBatchCount, batchCount, name)
	}
}
