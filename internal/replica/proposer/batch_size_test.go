package proposer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// committeeModel takes fixedDuration for a batch, and durationPerCost for each unit of its cost.
type committeeModel struct {
	fixedDuration, durationPerCost time.Duration
	// random, if set, varies the fixed part of each phase from 40% to 160%.
	random *rand.Rand
}

// certifyBatches returns the mean and the longest duration of 200 batches, and their cost per second.
func (m committeeModel) certifyBatches(sizer *batchSizer, backlogCost int) (mean, longest time.Duration, throughput float64) {
	const batchCount = 200
	drawDuration := func(typical time.Duration) time.Duration {
		if m.random == nil {
			return typical
		}
		return time.Duration(float64(typical) * (0.4 + 1.2*m.random.Float64()))
	}
	var totalDuration time.Duration
	totalCost := 0
	for range batchCount {
		cost := min(backlogCost, sizer.getLimit(0))
		commitDuration := drawDuration(m.fixedDuration * 2 / 5)
		duration := drawDuration(m.fixedDuration*3/5) + time.Duration(cost)*m.durationPerCost + commitDuration
		sizer.recordBatch(cost, duration, commitDuration, &Config{RoundTimeout: roundTimeout})
		totalCost += cost
		totalDuration += duration
		longest = max(longest, duration)
	}
	return totalDuration / batchCount, longest, float64(totalCost) / totalDuration.Seconds()
}

const roundTimeout, largeBacklog = 500 * time.Millisecond, 1 << 20

func TestFullBatchesFitARoundAndAmortizeTheFixedCost(t *testing.T) {
	for name, model := range map[string]committeeModel{
		"fast":    {fixedDuration: 20 * time.Millisecond, durationPerCost: 10 * time.Microsecond},
		"slow":    {fixedDuration: 50 * time.Millisecond, durationPerCost: 200 * time.Microsecond},
		"distant": {fixedDuration: 240 * time.Millisecond, durationPerCost: 10 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			var sizer batchSizer
			model.certifyBatches(&sizer, 100)

			mean, longest, _ := model.certifyBatches(&sizer, largeBacklog)

			require.Less(t, longest, max(roundTimeout, 4*model.fixedDuration))
			require.Greater(t, mean, 2*model.fixedDuration)
			require.Equal(t, sizer.getLimit(0)/4, sizer.getLimit(2))
		})
	}
}

func TestLimitShrinksOnlyTheBatchesThatTheirSizeDelays(t *testing.T) {
	for name, test := range map[string]struct {
		model       committeeModel
		maxDuration time.Duration
		minCost     int
	}{
		"late member": {committeeModel{700 * time.Millisecond, 10 * time.Microsecond, nil}, 1250 * time.Millisecond, 40_000},
		"slow member": {committeeModel{50 * time.Millisecond, 200 * time.Microsecond, nil}, roundTimeout, MinBatchCost},
	} {
		t.Run(name, func(t *testing.T) {
			sizer := batchSizer{extraCost: 20_000}
			test.model.certifyBatches(&sizer, largeBacklog)

			_, longest, _ := test.model.certifyBatches(&sizer, largeBacklog)

			require.Less(t, longest, test.maxDuration)
			require.Greater(t, sizer.getLimit(0), test.minCost)
		})
	}
}

func TestBareQuorumShrinksOnlyTheBatchesThatTheirSizeDelays(t *testing.T) {
	for name, test := range map[string]struct {
		model       committeeModel
		maxDuration time.Duration
		minCost     int
	}{
		"late member": {committeeModel{700 * time.Millisecond, 10 * time.Microsecond, nil}, time.Second, 10_000},
		"slow member": {committeeModel{50 * time.Millisecond, 200 * time.Microsecond, nil}, 750 * time.Millisecond, MinBatchCost},
	} {
		t.Run(name, func(t *testing.T) {
			sizer := batchSizer{isBareQuorum: true, extraCost: 20_000}
			test.model.certifyBatches(&sizer, largeBacklog)

			_, longest, _ := test.model.certifyBatches(&sizer, largeBacklog)

			require.Less(t, longest, test.maxDuration)
			require.Greater(t, sizer.getLimit(0), test.minCost)
		})
	}
}

func TestDelayedCertificatesAddABoundedTimeToTheNextLeadersBatch(t *testing.T) {
	const durationPerCost = 20 * time.Microsecond
	for prepareDuration := 100 * time.Millisecond; prepareDuration <= 3*roundTimeout; prepareDuration += 100 * time.Millisecond {
		for commitDuration := time.Duration(0); commitDuration <= 3*roundTimeout; commitDuration += 50 * time.Millisecond {
			var sizer batchSizer
			for range 50 {
				sizer.recordBatch(int(prepareDuration/durationPerCost), prepareDuration+commitDuration, commitDuration, &Config{RoundTimeout: roundTimeout})
			}

			nextDuration := time.Duration(sizer.getLimit(0)-MinBatchCost) * durationPerCost
			require.LessOrEqual(t, nextDuration, prepareDuration+roundTimeout*3/2, "prepare phase %s, commit phase %s", prepareDuration, commitDuration)
		}
	}
}

func TestNoFixedDurationCollapsesTheThroughput(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := committeeModel{
			fixedDuration:   time.Duration(5+random.IntN(1500)) * time.Millisecond,
			durationPerCost: time.Duration(2+random.IntN(100)) * time.Microsecond,
			random:          random,
		}

		mean, _, throughput := model.certifyBatches(&batchSizer{}, largeBacklog)

		// The variable part is twice the fixed one, up to a round timeout.
		variableDuration := min(2*model.fixedDuration, roundTimeout)
		expectedShare := float64(variableDuration) / float64(model.fixedDuration+variableDuration)
		require.Greater(t, throughput*model.durationPerCost.Seconds(), 0.9*expectedShare, "seed %d: %+v", seed, model)
		require.Less(t, mean, model.fixedDuration+2*roundTimeout, "seed %d: %+v", seed, model)
	}
}
