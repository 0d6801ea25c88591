package proposer

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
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
	// maxExtrapolation bounds the estimate that one batch gives, as a multiple of its cost.
	maxExtrapolation = 5
	// variableToFixedRatio keeps two thirds of the throughput that unlimited batches would have.
	variableToFixedRatio = 2
)

// batchSizer limits a proposal to what the committee can certify well within a round
// timeout, so that a backlog drains in many short batches. A smaller batch shortens only the
// variable part of the duration, so only that part counts against the limit. Every node learns from
// every batch, so a new leader starts with a current limit. See docs/internals/backlogs.md#batch-size.
type batchSizer struct {
	// extraCost is the limit above MinBatchCost.
	extraCost int
	// typicalFixedDuration follows the lowest fixed durations of recent batches.
	typicalFixedDuration time.Duration
	// roundTrip is the round trip time to the committee.
	roundTrip time.Duration
	// isBareQuorum reports that the latest batch had no spare voters.
	isBareQuorum bool
}

func computeBatchCost(counts engine.BodyCounts) int {
	return counts.Acks + counts.Messages + OperationCost*counts.Operations
}

// estimateFixedDuration returns the part of duration that does not depend on the batch's size. The commit phase
// carries no body, and has two of the batch's five one-way delays, so every batch measures that part.
func estimateFixedDuration(duration, commitDuration time.Duration) time.Duration {
	return min(commitDuration*5/2, duration)
}

// computeTargetDuration returns how long a full batch should take if fixedDuration does not depend on its size.
// In a bare quorum one member's timeout fails the round, so a batch stays below two timeouts while half of one remains variable.
func (s *batchSizer) computeTargetDuration(fixedDuration time.Duration, config *Config) time.Duration {
	timeout := config.RoundTimeout
	variableDuration := min(variableToFixedRatio*fixedDuration, timeout)
	if s.isBareQuorum {
		variableDuration = min(variableDuration, max(timeout*19/10-fixedDuration, timeout/2))
	}
	return max(fixedDuration+variableDuration, timeout*2/5, 2*config.getNominalInterval())
}

// getLimit returns the largest cost of a proposal in round. The round trip time sets it after an idle period.
func (s *batchSizer) getLimit(round protocol.Round) int {
	return (MinBatchCost + max(s.extraCost, MinBatchCost*int(s.roundTrip/roundTripPerMinBatch))) >> min(round, maxRoundHalvings)
}

// recordBatch adapts the limit to a batch that took duration from proposal to application, of
// which commitDuration followed its lock. It reports whether the batch was near the limit.
func (s *batchSizer) recordBatch(cost int, duration, commitDuration time.Duration, config *Config) (isFull bool) {
	const riseDivisor, fallDivisor, limitDivisor = 32, 4, 4
	isFull = 2*cost >= s.getLimit(0)
	fixedDuration := estimateFixedDuration(duration, commitDuration)
	change := fixedDuration - s.typicalFixedDuration
	s.typicalFixedDuration += min(change/riseDivisor, change/fallDivisor)

	allowedDuration := s.computeTargetDuration(fixedDuration, config) - fixedDuration
	variableDuration := max(duration-fixedDuration, allowedDuration/maxExtrapolation)
	estimate := int(time.Duration(cost) * allowedDuration / variableDuration)
	// A leader can delay its certificate. So the growth must be bounded even if the whole prepare phase is variable.
	prepareDuration := max(duration-commitDuration, time.Millisecond)
	maxGrowth := allowedDuration * 3 / 2
	estimate = min(estimate, cost+int(time.Duration(cost)*maxGrowth/prepareDuration))
	s.extraCost += (estimate - s.extraCost) / limitDivisor
	return isFull
}
