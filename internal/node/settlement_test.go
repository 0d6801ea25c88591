package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestLateShareNeedsSustainedLatenessAndEndsWithIt(t *testing.T) {
	var meter latenessMeter
	now := time.Unix(1e9, 0)
	traffic := &cairnv1.TrafficStatus{LatencyBoundsMs: []uint64{1000, 1500}, LatencyCounts: make([]uint64, 3)}
	observeSeconds := func(secondCount int, promptCount, lateCount uint64) (share float64) {
		for range secondCount {
			now = now.Add(time.Second)
			traffic.Credits += promptCount + lateCount
			traffic.LatencyCounts[0] += promptCount
			traffic.LatencyCounts[1] += lateCount
			share = meter.observeTraffic(traffic, now)
		}
		return share
	}
	require.Zero(t, observeSeconds(2, 0, 10_000))
	require.Zero(t, observeSeconds(latenessIntervals, 100, 0))
	require.InDelta(t, 0.05, observeSeconds(5, 95, 5), 1e-9)
	require.Zero(t, observeSeconds(4, 0, 0))
}
