package proposer

import "time"

// Every batch costs each member CPU time whatever its size: two fsyncs with their votes, the
// messages, and the signatures of a lock and of a certificate. See docs/internals/backlogs.md#batch-interval.
const (
	batchBaseCost      = time.Millisecond
	batchCostPerMember = 100 * time.Microsecond
	// leaderCostBatches is the cost of leading a batch, in batches of a voter.
	leaderCostBatches   = 5
	maxMeasuredInterval = 250 * time.Millisecond
	// burstBatches lets a payment be sent, relayed and credited without a wait.
	burstBatches = 4
)

// batchPacer is a token bucket for a partition's proposals. Every node counts every
// proposal, so a new leader continues at the same pace.
type batchPacer struct {
	// interval is the time in which the bucket gains one token.
	interval time.Duration
	// fullTime is when the bucket holds burstBatches tokens again.
	fullTime time.Time
}

// recordProposal takes a token, if there is one, and sets the interval for the following ones.
func (p *batchPacer) recordProposal(now time.Time, interval time.Duration) {
	missingTokens := 1.0
	if p.fullTime.After(now) {
		missingTokens += float64(p.fullTime.Sub(now)) / float64(p.interval)
	}
	p.interval = interval
	p.fullTime = now.Add(time.Duration(min(missingTokens, burstBatches) * float64(interval)))
}

func (p *batchPacer) fillBucket() { p.fullTime = time.Time{} }

// getNextTokenTime returns the earliest time at which the bucket is not empty.
func (p *batchPacer) getNextTokenTime() time.Time {
	return p.fullTime.Add(-(burstBatches - 1) * p.interval)
}

// ComputeInterval returns the interval at which the fixed cost of voting in partitionCount
// partitions, or that of leading one if it is higher, equals the budget that spareCores gives.
// Leading counts only beside another partition: a leader's steps follow each other, so a wait would protect nothing else.
// The budget is spareCores on a saturated node, and twice as much from one spare core on, where a shorter wait outweighs the load.
func ComputeInterval(memberCount, partitionCount int, spareCores float64) time.Duration {
	batchCost := batchBaseCost + time.Duration(memberCount)*batchCostPerMember
	fixedCost := float64(batchCost)
	if partitionCount > 1 {
		fixedCost *= float64(max(partitionCount, leaderCostBatches))
	}
	budgetCores := spareCores * (1 + min(spareCores, 1))
	return time.Duration(min(fixedCost/budgetCores, float64(maxMeasuredInterval)))
}
