package proposer

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The cost of a batch is measured in messages. An ack counts as one.
const (
	// OperationCost is that of one operation.
	OperationCost = 4
	// MinBatchCost is about the fixed cost of a batch. A smaller one would be little faster.
	MinBatchCost = 1024
	// roundTripPerMinBatch is the round trip time that adds as much to that fixed cost.
	roundTripPerMinBatch = 10 * time.Millisecond
	// maxRoundHalvings bounds how often failed rounds halve the limit at one height.
	maxRoundHalvings = 4
)

// batchSizer limits a proposal to what the committee can certify well within a round
// timeout, so that a backlog drains in many short batches. Every node learns from
// every batch, so a new leader starts with a current limit. See docs/internals/backlogs.md#batch-size.
type batchSizer struct {
	// extraCost is the limit above MinBatchCost.
	extraCost int
	// baseDuration follows the fastest batches without a backlog.
	baseDuration time.Duration
	// roundTrip is the round trip time to the committee.
	roundTrip time.Duration
	// isDegraded is set from a batch without spare voters until one that has them and is not full.
	isDegraded bool
	// fixedDuration is the part of a degraded batch's duration that does not depend on its cost, or 0.
	fixedDuration time.Duration
	// slowCost and slowDuration describe an earlier degraded batch that took more than a round timeout.
	slowCost     int
	slowDuration time.Duration
}

func computeBatchCost(body *protocol.Body) int {
	cost := len(body.IncomingAcks)
	for index := range body.Blocks {
		cost += len(body.Blocks[index].Consumed) + OperationCost*len(body.Blocks[index].Operations)
	}
	return cost
}

// getLimit returns the largest cost of a proposal in round.
func (s *batchSizer) getLimit(round protocol.Round) int {
	return (MinBatchCost + max(s.extraCost, MinBatchCost*int(s.roundTrip/roundTripPerMinBatch))) >> min(round, maxRoundHalvings)
}

// getTargetDuration returns how long a full batch should take. Without spare voters, every batch waits
// for the slowest member. Smaller batches would not shorten that wait, and would only lower the throughput.
func (s *batchSizer) getTargetDuration(config *Config) time.Duration {
	if s.isDegraded {
		timeout := config.RoundTimeout
		return max(s.getNormalTargetDuration(config), timeout, min(s.fixedDuration+timeout/4, 2*timeout))
	}
	return s.getNormalTargetDuration(config)
}

// getNormalTargetDuration grows where round trips are long, so that they remain a minor part of it.
func (s *batchSizer) getNormalTargetDuration(config *Config) time.Duration {
	const baseFactor = 3
	timeout := config.RoundTimeout
	return max(min(baseFactor*s.baseDuration, timeout*3/2), timeout*2/5, 2*config.getNominalInterval())
}

// recordBatch adapts the limit to a batch that took duration from proposal to
// application. It reports whether the batch was near the limit.
func (s *batchSizer) recordBatch(cost int, duration time.Duration, config *Config) (isFull bool) {
	const baseRiseDivisor, baseFallDivisor, limitDivisor = 32, 4, 4
	isFull = 2*cost >= s.getLimit(0)
	switch {
	case duration < s.baseDuration:
		s.baseDuration += (duration - s.baseDuration) / baseFallDivisor
	case !isFull || cost <= MinBatchCost:
		s.baseDuration += (duration - s.baseDuration) / baseRiseDivisor
	}
	s.updateFixedDuration(cost, duration, config)
	estimate := int(time.Duration(cost) * s.getTargetDuration(config) / max(duration, config.getNominalInterval()))
	s.extraCost += (estimate - s.extraCost) / limitDivisor
	return isFull
}

// updateFixedDuration extrapolates to a cost of 0 from two slow batches whose costs differ by half. A backlog has no small batch to measure.
func (s *batchSizer) updateFixedDuration(cost int, duration time.Duration, config *Config) {
	s.fixedDuration = min(s.fixedDuration, duration)
	switch {
	case !s.isDegraded:
		s.fixedDuration, s.slowCost = 0, 0
	case duration <= config.RoundTimeout:
	case s.slowCost == 0:
		s.slowCost, s.slowDuration = cost, duration
	case 2*max(cost, s.slowCost) >= 3*min(cost, s.slowCost):
		variableDuration := (duration - s.slowDuration) * time.Duration(cost) / time.Duration(cost-s.slowCost)
		s.fixedDuration, s.slowCost, s.slowDuration = max(duration-max(variableDuration, 0), 0), cost, duration
	}
}
