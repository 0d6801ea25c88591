package statesync

import (
	"math"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
)

// While many validators restore, every certificate needs the vote of nearly every
// source. Serving therefore yields to batches. See docs/internals/bootstrap.md#serving.
// The rates apply to each serving slot.
const (
	// votingServeBytesPerSecond applies for votingDuration after any batch. Without a quorum, nothing needs the CPU time.
	votingServeBytesPerSecond = 128 << 20
	votingDuration            = 2 * time.Second
	// Without spare voters, the larger of these two bounds the rate. The first takes about a third of the cores.
	degradedServeBytesPerCore, serveBytesPerSpareCore = 12 << 20, 48 << 20
	// Late batches lower the rate to busyServeBytesPerCore. Those that exceed their
	// target duration without spare voters lower it to minServeBytesPerCore.
	busyServeBytesPerCore, minServeBytesPerCore = 8 << 20, 2 << 20
	// The rate halves at most once per decreaseInterval, and otherwise doubles in each doublingInterval.
	decreaseInterval, doublingInterval = 100 * time.Millisecond, 500 * time.Millisecond
	// A node has delayed a late batch if it took more than maxLocalShare of its
	// duration, or if at most minSpareShare of its cores are spare.
	maxLocalShare, minSpareShare = 0.4, 0.16
)

// BatchTiming describes a batch that a partition has applied while voting.
type BatchTiming = engine.BatchTiming

// servePacer sets the serving rate of a node. Only the nodes that delay batches lower
// theirs, so joiners move to the other sources. It is safe for concurrent use.
type servePacer struct {
	coreCount     int
	getSpareCores func() float64

	mutex                   sync.Mutex
	bytesPerSecond          float64
	batchTime, decreaseTime time.Time
	// quorumDelayTime is when the node last delayed a batch without spare voters.
	quorumDelayTime time.Time
}

// RecordBatch paces the serving of the whole node.
func (s *Service) RecordBatch(batch BatchTiming) {
	s.config.Budget.pacer.recordBatch(batch, s.config.Loop.Now())
}

func (p *servePacer) recordBatch(batch BatchTiming, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	minRate, maxRate := p.computeRateBounds(batch)
	rate, elapsed := min(p.bytesPerSecond, maxRate), now.Sub(p.batchTime).Abs()
	switch {
	case elapsed >= votingDuration:
		rate = maxRate
	case !p.hasDelayedBatch(batch) || rate < minRate:
		rate = min(rate*math.Exp2(float64(elapsed)/float64(doublingInterval)), maxRate)
	case now.Sub(p.decreaseTime).Abs() >= decreaseInterval:
		rate, p.decreaseTime = max(rate/2, minRate), now
	}
	p.bytesPerSecond, p.batchTime = rate, now
	if !batch.HasSpareVoters && p.hasDelayedBatch(batch) {
		p.quorumDelayTime = now
	}
}

// IsDelayingQuorum reports that the node has lately delayed a batch that needed every voter. Work that can wait should then do so.
func (b *Budget) IsDelayingQuorum(now time.Time) bool { return b.pacer.isDelayingQuorum(now) }

func (p *servePacer) isDelayingQuorum(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.quorumDelayTime).Abs() < votingDuration
}

func (p *servePacer) computeRateBounds(batch BatchTiming) (minRate, maxRate float64) {
	coreCount := float64(p.coreCount)
	minRate, maxRate = coreCount*busyServeBytesPerCore, votingServeBytesPerSecond
	if !batch.HasSpareVoters {
		maxRate = min(max(coreCount*degradedServeBytesPerCore, p.getSpareCores()*serveBytesPerSpareCore), maxRate)
		if batch.Duration > batch.TargetDuration {
			minRate = coreCount * minServeBytesPerCore
		}
	}
	return min(minRate, maxRate), maxRate
}

func (p *servePacer) hasDelayedBatch(batch BatchTiming) bool {
	return batch.Duration > batch.TargetDuration/2 &&
		(float64(batch.LocalDuration) > maxLocalShare*float64(batch.Duration) || p.getSpareCores() <= minSpareShare*float64(p.coreCount))
}

// computeRate returns bytes per second, or 0 for no limit.
func (p *servePacer) computeRate(now time.Time) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.batchTime).Abs() >= votingDuration {
		return 0
	}
	return int(p.bytesPerSecond)
}

// computeServeInterval returns how long a response of payloadBytes occupies its serving slot.
func (s *Service) computeServeInterval(payloadBytes int) (interval time.Duration) {
	for _, bytesPerSecond := range [...]int{s.config.Options.ServeBytesPerSecond, s.config.Budget.pacer.computeRate(s.config.Loop.Now())} {
		if bytesPerSecond > 0 {
			interval = max(interval, time.Duration(payloadBytes)*time.Second/time.Duration(bytesPerSecond))
		}
	}
	return interval
}
