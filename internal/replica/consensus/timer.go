package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	maxDecayPeriod = 10 * time.Second
	// maxRetransmitInterval leaves one attempt within the shortest round timeout.
	maxRetransmitInterval = 450 * time.Millisecond
)

// roundTimer adapts the round timeout to the delays that the node observes. The
// timeout runs from the last progress in a round, not from its start, so it has
// to cover only one protocol step.
type roundTimer struct {
	timing  Timing
	timeout time.Duration
	// changeTime is when timeout was last raised or lowered.
	changeTime   time.Time
	roundStart   time.Time
	progressTime time.Time
	// slowestStep is the longest step since changeTime, and batchCount the number of batches.
	slowestStep time.Duration
	batchCount  int
	// heightStep is the longest step of the current height other than a heartbeat, and typicalStep its moving average.
	heightStep, typicalStep time.Duration
	// marginDistance is the round trip time to the durability margin, less that to a quorum.
	marginDistance time.Duration
	// leader leads the current round, and slowLeader led the latest one that called for a longer timeout.
	leader, slowLeader protocol.MemberIndex
	// baseTimeout is the lowest timeout since slowLeader changed. If it is 0, the next raiseTimeout sets it.
	baseTimeout time.Duration
	// exceedingLeaders holds the leaders that called for more than getSharedLimit since the timeout was last below it.
	exceedingLeaders protocol.MemberSet
	faultLimit       int
}

// startEpoch keeps the timeout, which describes the network.
func (t *roundTimer) startEpoch(faultLimit int) {
	t.faultLimit, t.exceedingLeaders = faultLimit, protocol.MemberSet{}
}

// getSharedLimit returns the highest timeout that f leaders can cause together.
func (t *roundTimer) getSharedLimit() time.Duration {
	return maxGrowthPerLeader * t.timing.RoundTimeout
}

func (t *roundTimer) startRound(now time.Time) { t.roundStart, t.progressTime = now, now }

// setLeader renews the limit of raiseTimeout once every member has failed to lead the height, since no other leader may ever renew it.
func (t *roundTimer) setLeader(leader protocol.MemberIndex, haveAllLeadersFailed bool) {
	t.leader = leader
	if haveAllLeadersFailed {
		t.baseTimeout = 0
	}
}

func (t *roundTimer) hasProgress() bool { return t.progressTime.After(t.roundStart) }

// recordProgress ends a step of a batch.
func (t *roundTimer) recordProgress(now time.Time) {
	t.heightStep = max(t.heightStep, min(now.Sub(t.progressTime), t.timeout))
	t.recordHeartbeat(now)
}

// recordHeartbeat ends a protocol step. The sample is capped at the timeout, so
// that a pause of this process does not raise the timeout to its maximum.
func (t *roundTimer) recordHeartbeat(now time.Time) {
	step := min(now.Sub(t.progressTime), t.timeout)
	t.progressTime = now
	t.slowestStep = max(t.slowestStep, step)
	if timeout := timeoutToStepRatio * step; timeout > t.timeout {
		t.raiseTimeout(now, timeout)
	}
}

// recordExpiry raises the timeout by half.
func (t *roundTimer) recordExpiry(now time.Time) { t.raiseTimeout(now, t.timeout+t.timeout/2) }

// raiseTimeout lets the rounds of one leader multiply the timeout by at most maxGrowthPerLeader.
// A slow network also delays the next leader, which renews that limit. The timeout passes
// getSharedLimit only once f+1 leaders, and so a correct one, have called for that.
func (t *roundTimer) raiseTimeout(now time.Time, timeout time.Duration) {
	if limit := t.getSharedLimit(); timeout > limit && t.timeout <= limit {
		t.exceedingLeaders.Add(t.leader)
		if t.exceedingLeaders.Count() <= t.faultLimit {
			timeout = limit
		}
	}
	if t.baseTimeout == 0 || t.leader != t.slowLeader {
		t.slowLeader, t.baseTimeout = t.leader, t.timeout
	}
	t.setTimeout(now, min(timeout, maxGrowthPerLeader*t.baseTimeout))
}

// decayTimeout lowers the timeout to what recent steps need, or at most by half if it
// has seen few batches. It is called only when a batch is certified, so the timeout
// never falls while rounds are failing.
func (t *roundTimer) decayTimeout(now time.Time) {
	t.batchCount++
	t.typicalStep += (t.heightStep - t.typicalStep) / typicalStepBatches
	t.heightStep = 0
	switch elapsed := now.Sub(t.changeTime); {
	case t.batchCount >= minDecayBatches && elapsed >= decayPeriodTimeouts*t.timing.RoundTimeout:
		t.setTimeout(now, timeoutToStepRatio*t.slowestStep)
	case elapsed >= min(decayPeriodTimeouts*t.timeout, maxDecayPeriod):
		t.setTimeout(now, max(t.timeout/2, timeoutToStepRatio*t.slowestStep))
	}
}

func (t *roundTimer) setTimeout(now time.Time, timeout time.Duration) {
	t.timeout = min(max(timeout, t.timing.RoundTimeout), t.timing.MaxRoundTimeout)
	t.baseTimeout = min(t.baseTimeout, t.timeout)
	if t.timeout < t.getSharedLimit() {
		t.exceedingLeaders = protocol.MemberSet{}
	}
	t.changeTime = now
	t.slowestStep = 0
	t.batchCount = 0
}

// getMarginWait returns MarginWait times the factor by which the timeout has grown, plus the margin's distance.
func (t *roundTimer) getMarginWait() time.Duration {
	if t.timing.MarginWait == 0 {
		return 0
	}
	return time.Duration(float64(t.timing.MarginWait)*float64(t.timeout)/float64(t.timing.RoundTimeout)) + t.marginDistance
}

// getRetransmitInterval exceeds the typical step, so that a slow leader gets no repeated messages on top of its load. Under
// message loss the steps include this interval, so only a fixed limit keeps it from raising itself.
func (t *roundTimer) getRetransmitInterval() time.Duration {
	interval := max(t.timing.RetransmitInterval, min(retransmitToStepRatio*t.typicalStep, maxRetransmitInterval))
	return interval + (t.timeout-t.timing.RoundTimeout)/retransmitGrowthDivisor
}
