package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listSessionEnds runs the timers of p for duration from start, with nodes that
// respond continuously but take latency for each result. It returns when sessions ended.
func listSessionEnds(p *pipeline, start time.Time, duration, latency time.Duration) (offsets []time.Duration) {
	p.inFlight = map[uint64]*request{1: {}}
	for offset := time.Duration(0); offset < duration; offset += timerInterval {
		now := start.Add(offset)
		p.session = &session{
			established: true, responseAt: now, resultAt: now, latency: latency,
			cancel: func(error) { offsets = append(offsets, offset) },
		}
		p.checkTimers(now)
	}
	return offsets
}

func TestFastNodeIsKept(t *testing.T) {
	require.Empty(t, listSessionEnds(&pipeline{}, time.Now(), time.Minute, slowResultLatency-1))
}

func TestSlowNodesAreLeftWithExponentialBackoff(t *testing.T) {
	p, start := &pipeline{}, time.Now()
	expected := []time.Duration{0, time.Second, 3 * time.Second, 7 * time.Second, 15 * time.Second, 31 * time.Second, 47 * time.Second}
	require.Equal(t, expected, listSessionEnds(p, start, time.Minute, slowResultLatency))
	require.Equal(t, expected, listSessionEnds(p, start.Add(2*time.Minute), time.Minute, slowResultLatency), "a minute without a slow node resets the backoff")
}

func TestLatencyCountsAsSlowRelativeToTheTypicalOne(t *testing.T) {
	for typical, slow := range map[time.Duration]time.Duration{
		100 * time.Millisecond: slowResultLatency,
		300 * time.Millisecond: 900 * time.Millisecond,
		time.Minute:            1500 * time.Millisecond,
	} {
		p := &pipeline{}
		for range 10 * latencySmoothingFactor {
			p.recordLatency(typical)
		}
		require.Empty(t, listSessionEnds(p, time.Now(), time.Minute, slow-time.Millisecond))
		require.NotEmpty(t, listSessionEnds(p, time.Now(), time.Minute, slow))
	}
}
