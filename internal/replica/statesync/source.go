package statesync

import (
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// source is a peer within one download.
type source struct {
	key protocol.PublicKey
	// requestCount counts the requests that are neither answered nor expired.
	requestCount int
	// invalidCount counts the invalid items since the start of the last response with a valid one.
	invalidCount int
	// isBackingOff is set for a while after a failure. Such a source gets no request.
	isBackingOff bool
	// isSilent is set from an expired request until the next response.
	isSilent bool
	// hasDroppedPivot is set if the source serves only the items that have not changed since the pivot.
	hasDroppedPivot bool
	// wasIncomplete is set if the latest response lacked a valid answer for an item. Its short duration must not attract requests.
	wasIncomplete bool
}

func (d *download) hasSource(key protocol.PublicKey) bool {
	return slices.ContainsFunc(d.sources, func(known *source) bool { return known.key == key })
}

// AddSource implements Transfer.
func (d *download) AddSource(key protocol.PublicKey) {
	if !d.hasSource(key) {
		d.sources = append(d.sources, &source{key: key})
		d.requestChunks()
	}
}

// chooseSource returns the source that is expected to answer first among those that
// may have queued, or nil if all are busy. A source that paces itself thus gets few chunks.
func (d *download) chooseSource(queued *chunk) *source {
	config := &d.service.config
	now, offset := config.Loop.Now(), config.Rand.IntN(len(d.sources))
	var best, fallback *source
	var bestDelay time.Duration
	for step := range d.sources {
		switch next := d.sources[(offset+step)%len(d.sources)]; {
		case next.isBackingOff || slices.Contains(queued.failedSources, next):
		case config.Budget.flow.IsLastResort(next.key, now):
			if next.requestCount == 0 {
				fallback = next
			}
		default:
			if delay := next.estimateDelay(config.Budget.flow, now); best == nil || delay < bestDelay {
				best, bestDelay = next, delay
			}
		}
	}
	switch {
	case best == nil:
		return fallback
	case best.requestCount < maxSourceRequests:
		return best
	default:
		return nil
	}
}

// estimateDelay returns the time in which s would answer one more request.
func (s *source) estimateDelay(flow *peer.FlowController, now time.Time) time.Duration {
	if s.requestCount >= maxSourceRequests {
		return math.MaxInt64
	}
	responseTime := max(flow.EstimateResponseTime(s.key, now), minRankedResponseTime)
	if s.wasIncomplete {
		responseTime += flow.ComputeTimeout(minChunkTimeout)
	}
	return time.Duration(s.requestCount+1) * responseTime
}

// penalizeSource stops the requests to failed for backoff, and prefers other sources for demotion.
func (d *download) penalizeSource(failed *source, backoff, demotion time.Duration) {
	config := &d.service.config
	config.Budget.flow.SetDemotion(failed.key, config.Loop.Now().Add(demotion))
	if !failed.isBackingOff {
		failed.isBackingOff = true
		config.Loop.Schedule(backoff, func() {
			failed.isBackingOff = false
			d.requestChunks()
		})
	}
}

func (d *download) isMajority(sourceCount int) bool { return 2*sourceCount > len(d.sources) }

// areSourcesExhausted reports whether to abandon the items that failedSources did
// not serve. A silent minority must not block a refusal, and so delay all other chains.
func (d *download) areSourcesExhausted(failedSources []*source) bool {
	return d.refusal.HaveEnoughFailed(len(failedSources), len(d.sources)) &&
		!slices.ContainsFunc(d.sources, func(known *source) bool { return !known.isSilent && !slices.Contains(failedSources, known) })
}

func (d *download) isPivotExpired() bool {
	droppedCount := 0
	for _, known := range d.sources {
		if known.hasDroppedPivot {
			droppedCount++
		}
	}
	return d.pivot != nil && d.isMajority(droppedCount)
}
