package consensus

import "time"

// roundTimer adapts the round timeout to the delays that the node observes. The
// timeout runs from the last progress in a round, not from its start, so it has
// to cover only one protocol step.
type roundTimer struct {
	timing  Timing
	timeout time.Duration
	// changeTime is when timeout was last raised or halved.
	changeTime   time.Time
	roundStart   time.Time
	progressTime time.Time
	// slowestStep is the longest step since changeTime.
	slowestStep time.Duration
}

func (t *roundTimer) startRound(now time.Time) { t.roundStart, t.progressTime = now, now }

func (t *roundTimer) hasProgress() bool { return t.progressTime.After(t.roundStart) }

// recordProgress ends a protocol step. The sample is capped at the timeout, so
// that a pause of this process does not raise the timeout to its maximum.
func (t *roundTimer) recordProgress(now time.Time) {
	step := min(now.Sub(t.progressTime), t.timeout)
	t.progressTime = now
	t.slowestStep = max(t.slowestStep, step)
	if timeout := timeoutToStepRatio * step; timeout > t.timeout {
		t.setTimeout(now, timeout)
	}
}

// recordExpiry raises the timeout by half.
func (t *roundTimer) recordExpiry(now time.Time) { t.setTimeout(now, t.timeout+t.timeout/2) }

// decayTimeout halves the timeout once per decay period. It is called only when
// a batch is certified, so the timeout never falls while rounds are failing.
func (t *roundTimer) decayTimeout(now time.Time) {
	if now.Sub(t.changeTime) >= min(decayPeriodTimeouts*t.timeout, t.timing.Term) {
		t.setTimeout(now, max(t.timeout/2, timeoutToStepRatio*t.slowestStep))
	}
}

func (t *roundTimer) setTimeout(now time.Time, timeout time.Duration) {
	t.timeout = min(max(timeout, t.timing.RoundTimeout), t.timing.MaxRoundTimeout)
	t.changeTime, t.slowestStep = now, 0
}

// getMarginWait returns MarginWait times the factor by which the timeout has grown.
func (t *roundTimer) getMarginWait() time.Duration {
	return time.Duration(float64(t.timing.MarginWait) * float64(t.timeout) / float64(t.timing.RoundTimeout))
}
