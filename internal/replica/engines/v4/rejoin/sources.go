package rejoin

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

const (
	// maxSourceRequests bounds the requests of one download at one source.
	maxSourceRequests = 4
	// minRankedResponseTime is the response time below which sources rank alike.
	minRankedResponseTime = 50 * time.Millisecond
	// demotionDuration is how long a source that has failed is a last resort for the whole node.
	demotionDuration = 30 * time.Second
	// Uploads take CPU time from a download. So a joiner that was more than maxLag behind this node
	// within the last lagLifetime ranks as if it answered laggingDelayFactor times later.
	maxLag, lagLifetime = 300 * time.Millisecond, time.Second
	laggingDelayFactor  = 8
)

// source is a peer within one download.
type source struct {
	key protocol.PublicKey
	// hasPivot is set if it has offered the pivot. isJoiner is set if it has announced that it restores it.
	hasPivot, isJoiner bool
	// announcedCount is the number of units that it has announced.
	announcedCount int
	// requestCount counts the requests that are neither answered nor expired.
	requestCount int
	// invalidCount counts the invalid items since the start of the last response with a valid one.
	invalidCount int
	// backoffEnd is the time until which it gets no request after a failure.
	backoffEnd time.Time
	// isSilent is set from an expired request until the next response.
	isSilent        bool
	hasDroppedPivot bool
	// wasIncomplete is set if the latest response lacked a valid answer. Its short duration must not attract requests.
	wasIncomplete bool
	// laggingUntil ends the effect of its latest report of a lag above maxLag.
	laggingUntil time.Time

	// sourceSet.rankSources sets these. delay is the time in which it would answer one more request.
	delay                                 time.Duration
	isBackingOff, isLastResort, isLagging bool
}

// recordLag takes the time by which the downloads of s are behind those of this node.
func (s *source) recordLag(lag time.Duration, now time.Time) {
	s.laggingUntil = time.Time{}
	if lag > maxLag {
		s.laggingUntil = now.Add(lagLifetime)
	}
}

// computeRank returns the lowest value for the preferred source.
func (s *source) computeRank() time.Duration {
	if s.isLagging {
		return laggingDelayFactor * s.delay
	}
	return s.delay
}

// sourceSet is the sources of one download.
type sourceSet struct {
	flow *peer.FlowController
	all  []*source
}

func (s *sourceSet) findSource(key protocol.PublicKey) *source {
	if index := slices.IndexFunc(s.all, func(known *source) bool { return known.key == key }); index >= 0 {
		return s.all[index]
	}
	return nil
}

// addSource returns the source with key, which it adds if it is new.
func (s *sourceSet) addSource(key protocol.PublicKey) *source {
	known := s.findSource(key)
	if known == nil {
		known = &source{key: key}
		s.all = append(s.all, known)
	}
	return known
}

// listHolders returns the sources that have offered the pivot. Only those decide that an item has no source.
func (s *sourceSet) listHolders() []*source {
	return slices.DeleteFunc(slices.Clone(s.all), func(known *source) bool { return !known.hasPivot })
}

func (s *sourceSet) shiftTimers(gap time.Duration) {
	for _, known := range s.all {
		known.backoffEnd = known.backoffEnd.Add(gap)
	}
}

// penalizeSource stops the requests to failed for backoff, and prefers other sources for demotion.
func (s *sourceSet) penalizeSource(failed *source, now time.Time, backoff, demotion time.Duration) {
	s.flow.SetDemotion(failed.key, now.Add(demotion))
	failed.backoffEnd = now.Add(backoff)
}

// rankSources precedes the calls of chooseSource for one request.
func (s *sourceSet) rankSources(now time.Time) {
	timeout := s.flow.ComputeTimeout(minRequestTimeout)
	for _, known := range s.all {
		responseTime := max(s.flow.EstimateResponseTime(known.key, now), minRankedResponseTime)
		if known.wasIncomplete {
			responseTime += timeout
		}
		known.delay = time.Duration(known.requestCount+1) * responseTime
		known.isBackingOff = now.Before(known.backoffEnd)
		known.isLagging = now.Before(known.laggingUntil)
		known.isLastResort = s.flow.IsLastResort(known.key, now)
	}
}

// chooseSource returns the one of candidates that is expected to answer first for requested, or nil. It searches from
// offset, so that joiners spread over equal sources. A last resort is chosen only if no other candidate may serve it.
func chooseSource(candidates []*source, requested *unit, offset int, allowsLastResort bool) *source {
	var best, lastResort *source
	for step := range candidates {
		switch next := candidates[(offset+step)%len(candidates)]; {
		case next.isBackingOff || slices.Contains(requested.failedSources, next) || slices.Contains(requested.awaitedSources, next):
		case next.isLastResort:
			if next.requestCount == 0 && allowsLastResort && (lastResort == nil || lastResort.isSilent) {
				lastResort = next
			}
		case next.requestCount >= maxSourceRequests:
			allowsLastResort = false
		case best == nil || next.computeRank() < best.computeRank():
			best = next
		}
	}
	if best == nil && allowsLastResort {
		return lastResort
	}
	return best
}

// areExhausted reports whether to abandon the items that failedSources did not serve.
// A silent minority must not block a refusal, and so delay all other chains.
func (s *sourceSet) areExhausted(failedSources []*source, rule statesync.RefusalRule) bool {
	holders, failedCount := s.listHolders(), 0
	for _, holder := range holders {
		if slices.Contains(failedSources, holder) {
			failedCount++
		} else if !holder.isSilent {
			return false
		}
	}
	return rule.HaveEnoughFailed(failedCount, len(holders))
}

func (s *sourceSet) isPivotExpired() bool {
	holders := s.listHolders()
	holderCount := len(holders)
	return 2*len(slices.DeleteFunc(holders, func(holder *source) bool { return !holder.hasDroppedPivot })) > holderCount
}
