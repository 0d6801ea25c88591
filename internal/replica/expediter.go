package replica

import (
	"math"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The limits on requested checkpoints. A pass is one checkpoint for each chain of
// the partition. See docs/internals/bootstrap.md#requested-checkpoints.
const (
	// maxPassesPerInterval is the full rate, in passes per CheckpointInterval.
	maxPassesPerInterval = 7
	// A checkpoint takes about checkpointCPUTime on every node. Requested ones get at most spareCPUShare of its spare cores.
	checkpointCPUTime, spareCPUShare = 12 * time.Microsecond, 0.25
	// maxExpeditedInterval is the time between two batches from which the second gets no more of them.
	maxExpeditedInterval = 100 * time.Millisecond
	// smallQuota checkpoints add little to the fixed cost of a batch. It is the
	// lowest full quota of a batch, and the limit on the chains that are requested by ID.
	smallQuota = 16
	// A batch that takes slowdownFactor times the usual time, plus slowdownMargin, halves their
	// rate. Any other adds shareStep of the full rate.
	slowdownFactor, slowdownMargin = 1.25, 5 * time.Millisecond
	shareStep                      = 1.0 / 8
	// usualDurationBatches is the number of batches over which the usual time is averaged.
	usualDurationBatches = 32
	// The budget is a token bucket of budgetBurstPasses, which gains budgetPassesPerInterval. The schedule alone uses at most 2.
	budgetPassesPerInterval, budgetBurstPasses = 3, 8
)

// expediter limits the checkpoints that a leader proposes ahead of their schedule.
type expediter struct {
	previous *protocol.Header
	wasLate  bool
	// usualDuration is the time of a batch while no checkpoints are requested.
	usualDuration time.Duration
	// share is the part of the full rate of checkpoints that the batches tolerate.
	share float64
	// usedPasses is the part of budgetBurstPasses that is spent.
	usedPasses float64
}

func countPassCheckpoints(header *protocol.Header) float64 {
	return float64(max(header.ManifestRoot.Count, smallQuota))
}

func (e *expediter) recordBatch(duration, targetDuration time.Duration, isRequested bool) {
	e.wasLate = duration > targetDuration
	switch {
	case e.usualDuration == 0:
		e.usualDuration = duration
	case !isRequested:
		e.usualDuration, e.share = e.usualDuration+(duration-e.usualDuration)/usualDurationBatches, 1.0/2
	case e.wasLate || duration > time.Duration(slowdownFactor*float64(e.usualDuration))+slowdownMargin:
		e.share /= 2
	default:
		e.share = min(e.share+shareStep, 1)
	}
}

// chargeBudget counts the checkpoints of every leader's batches, so a leader change does not renew the budget.
// It reports whether the batch has spent more than the budget has gained, which the schedule alone rarely does.
func (e *expediter) chargeBudget(header *protocol.Header, checkpointCount int, interval time.Duration) (isExpedited bool) {
	previousPasses := e.usedPasses
	if e.previous != nil {
		e.usedPasses = e.computeUsedPasses(header.Timestamp.Sub(e.previous.Timestamp), interval)
	}
	e.usedPasses = min(e.usedPasses+float64(checkpointCount)/countPassCheckpoints(header), budgetBurstPasses)
	e.previous = header
	return checkpointCount > smallQuota && e.usedPasses > previousPasses
}

func (e *expediter) computeUsedPasses(elapsed, interval time.Duration) float64 {
	return max(e.usedPasses-budgetPassesPerInterval*elapsed.Seconds()/interval.Seconds(), 0)
}

// computeQuota returns the number of requested checkpoints that a child of parent may have at now.
// spareCores is the partition's part of those of the node.
func (e *expediter) computeQuota(parent *protocol.Header, now protocol.Timestamp, interval time.Duration, spareCores float64) int {
	elapsed, passCheckpoints := max(now.Sub(parent.Timestamp), 0), countPassCheckpoints(parent)
	checkpointsPerSecond := min(maxPassesPerInterval*passCheckpoints/interval.Seconds(), spareCPUShare*spareCores/checkpointCPUTime.Seconds())
	fullQuota := checkpointsPerSecond * min(elapsed, maxExpeditedInterval).Seconds()
	remainingBudget := (budgetBurstPasses - e.computeUsedPasses(elapsed, interval)) * passCheckpoints
	return int(math.Ceil(min(e.share*max(fullQuota, smallQuota), remainingBudget)))
}
