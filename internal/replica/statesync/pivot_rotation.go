package statesync

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// After a mass wipe, every pivot can have so few holders that all of them may be faulty. Such pivots are
// tried in round-robin order, and a source's timeout doubles when it expires, so a correct one gets enough time.

// maxTimeoutDoublings keeps the timeout within the range of time.Duration.
const maxTimeoutDoublings = 20

// maxAwaitedAttempts is the number of failed attempts after which a source no longer keeps the joiner from refusing a chain
// that the others lack. A faulty source could otherwise withhold that chain forever. The ledger fetches it from a correct one later.
const maxAwaitedAttempts = 3

// sourceHistory records the failed attempts of one restore.
type sourceHistory struct {
	failureCount int
	// latestFailures holds the failureCount after the latest failed attempt of each source.
	latestFailures map[protocol.PublicKey]int
	failureCounts  map[protocol.PublicKey]int
	timeoutCounts  map[protocol.PublicKey]int
	// timedOutSources are those of the attempt that ended at latestTimeout.
	timedOutSources []protocol.PublicKey
	latestTimeout   time.Time
}

func (h *sourceHistory) recordFailure(sources []protocol.PublicKey) {
	if h.latestFailures == nil {
		h.latestFailures, h.failureCounts = map[protocol.PublicKey]int{}, map[protocol.PublicKey]int{}
	}
	h.failureCount++
	for _, failed := range sources {
		h.latestFailures[failed] = h.failureCount
		h.failureCounts[failed]++
	}
}

// hasAwaitedSource reports whether one of sources has failed fewer than maxAwaitedAttempts.
func (h *sourceHistory) hasAwaitedSource(sources []protocol.PublicKey) bool {
	return slices.ContainsFunc(sources, func(key protocol.PublicKey) bool { return h.failureCounts[key] < maxAwaitedAttempts })
}

func (h *sourceHistory) recordTimeout(sources []protocol.PublicKey, now time.Time) {
	h.latestTimeout, h.timedOutSources = now, nil
	if h.timeoutCounts == nil {
		h.timeoutCounts = map[protocol.PublicKey]int{}
	}
	for _, slow := range sources {
		h.timeoutCounts[slow]++
		h.timedOutSources = append(h.timedOutSources, slow)
	}
}

// hasRecentTimeout reports that a slow, awaited source's offer may still be queued behind its chunks, and so miss a poll.
func (h *sourceHistory) hasRecentTimeout(now time.Time) bool {
	return now.Sub(h.latestTimeout).Abs() < minPivotTimeout && h.hasAwaitedSource(h.timedOutSources)
}

func (h *sourceHistory) computeTimeout(sources []protocol.PublicKey) time.Duration {
	timeoutCount := 0
	for _, known := range sources {
		timeoutCount = max(timeoutCount, h.timeoutCounts[known])
	}
	return minPivotTimeout << min(timeoutCount, maxTimeoutDoublings)
}

// mayAllBeFaulty is true for a single source even if the committee tolerates no fault, because it may be an archive.
func (s *Service) mayAllBeFaulty(sourceCount int) bool {
	return sourceCount <= max(s.GetCommitteeFaultLimit(), 1)
}

// getFailureRank returns 0 if offered has a source that is correct or untried, and otherwise more for a later failure.
func (s *Service) getFailureRank(attempt *restore, offered *candidate) int {
	if !s.mayAllBeFaulty(len(offered.sources)) {
		return 0
	}
	rank := attempt.history.failureCount
	for _, key := range offered.sources {
		rank = min(rank, attempt.history.latestFailures[key])
	}
	return rank
}
