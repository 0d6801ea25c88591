package proposer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullBatchesFitARoundAndAmortizeTheFixedCost(t *testing.T) {
	for name, host := range map[string]struct{ fixed, perCost time.Duration }{
		"fast":    {20 * time.Millisecond, 10 * time.Microsecond},
		"slow":    {50 * time.Millisecond, 200 * time.Microsecond},
		"distant": {240 * time.Millisecond, 10 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			sizer, config := batchSizer{}, Config{RoundTimeout: 500 * time.Millisecond}
			certifyBatches := func(backlogCost int) (duration time.Duration) {
				for range 200 {
					cost := min(backlogCost, sizer.getLimit(0))
					duration = host.fixed + time.Duration(cost)*host.perCost
					sizer.recordBatch(cost, duration, &config)
					require.Less(t, duration, max(config.RoundTimeout, 4*host.fixed))
				}
				return duration
			}
			certifyBatches(100)
			require.Greater(t, certifyBatches(1<<20), 2*host.fixed)
			require.Equal(t, sizer.getLimit(0)/4, sizer.getLimit(2))
		})
	}
}

func TestBareQuorumShrinksOnlyTheBatchesThatTheirSizeDelays(t *testing.T) {
	for name, test := range map[string]struct {
		fixed, perCost, maxDuration time.Duration
		minCost                     int
	}{
		"late member": {700 * time.Millisecond, 10 * time.Microsecond, time.Second, 10_000},
		"slow member": {50 * time.Millisecond, 200 * time.Microsecond, 750 * time.Millisecond, MinBatchCost},
	} {
		t.Run(name, func(t *testing.T) {
			sizer, config := batchSizer{isDegraded: true, extraCost: 20_000}, Config{RoundTimeout: 500 * time.Millisecond}
			var duration time.Duration
			for range 200 {
				duration = test.fixed + time.Duration(sizer.getLimit(0))*test.perCost
				sizer.recordBatch(sizer.getLimit(0), duration, &config)
			}
			require.Less(t, duration, test.maxDuration)
			require.Greater(t, sizer.getLimit(0), test.minCost)
		})
	}
}
