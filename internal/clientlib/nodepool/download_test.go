package nodepool

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
)

const downloadUnitCount, downloadNodeCount = 128, 10

// measureDownload returns the time that a hedged call takes if getUnitTime is that of each progressBytes from the node with index.
func measureDownload(t *testing.T, getUnitTime func(index int, activeCount int64) time.Duration) (elapsed time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var candidates []*Endpoint
		for range downloadNodeCount {
			candidates = append(candidates, &Endpoint{})
		}
		var activeCount atomic.Int64
		start := time.Now()
		_, err := Call(t.Context(), candidates, ReadHedgeDelay, LimitDownloads(1, func(ctx context.Context, endpoint *Endpoint) (int, error) {
			activeCount.Add(1)
			defer activeCount.Add(-1)
			for range downloadUnitCount {
				if err := async.Sleep(ctx, getUnitTime(slices.Index(candidates, endpoint), activeCount.Load())); err != nil {
					return 0, err
				}
				if report, ok := ctx.Value(progressKey{}).(func()); ok {
					report()
				}
			}
			return 0, nil
		}))
		require.NoError(t, err)
		elapsed = time.Since(start)
	})
	return elapsed
}

func TestHedgesLeaveMostOfASharedLinkToOneDownload(t *testing.T) {
	for _, unitTime := range []time.Duration{time.Second / 8, time.Second / 2} {
		elapsed := measureDownload(t, func(_ int, activeCount int64) time.Duration { return unitTime * time.Duration(activeCount) })
		require.Less(t, elapsed, downloadUnitCount*unitTime*3/2)
	}
}

func TestSlowOrSilentNodesDoNotHoldADownload(t *testing.T) {
	for _, slowUnitTime := range []time.Duration{time.Second / 8, 2 * time.Second, time.Hour} {
		for slowCount, limit := range map[int]time.Duration{1: time.Second, 3: 20 * time.Second} {
			elapsed := measureDownload(t, func(index int, _ int64) time.Duration {
				if index < slowCount {
					return slowUnitTime
				}
				return time.Millisecond
			})
			require.Less(t, elapsed, limit, "%d nodes take %v for each unit", slowCount, slowUnitTime)
		}
	}
}
