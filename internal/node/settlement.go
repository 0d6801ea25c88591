package node

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/health"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// latenessIntervals of about a second make up TrafficStatus.LateShare.
const latenessIntervals = 8

// latenessMeter follows the share of one partition's credits that exceed health.MaxSettlementLatency.
type latenessMeter struct {
	// These are the totals at the start of the present interval.
	startTime              time.Time
	creditCount, lateCount uint64
	// shares is a ring buffer. An interval without credits has 0.
	shares        [latenessIntervals]float64
	intervalCount int
}

// observeTraffic returns the share that more than half of the recent intervals have reached,
// so that neither one old operation nor the backlog of a short outage raises it.
func (m *latenessMeter) observeTraffic(traffic *cairnv1.TrafficStatus, now time.Time) float64 {
	if now.Sub(m.startTime) >= time.Second {
		lateCount := traffic.GetCredits()
		for index, boundMs := range traffic.GetLatencyBoundsMs() {
			if boundMs <= uint64(health.MaxSettlementLatency.Milliseconds()) {
				lateCount -= traffic.LatencyCounts[index]
			}
		}
		// Concurrent callers can bring their snapshots out of order.
		var share float64
		if traffic.GetCredits() > m.creditCount {
			share = float64(lateCount-m.lateCount) / float64(traffic.Credits-m.creditCount)
			m.creditCount, m.lateCount = traffic.Credits, lateCount
		}
		m.shares[m.intervalCount%latenessIntervals] = share
		m.intervalCount++
		m.startTime = now
	}
	return slices.Sorted(slices.Values(m.shares[:]))[(latenessIntervals-1)/2]
}
