// Package clock supplies the time that a node proposes and votes on. That time follows the
// monotonic clock, so a step of the wall clock reaches it only after other members have
// confirmed the new time. The package imports nothing from the module.
package clock

import (
	"sync/atomic"
	"time"
)

// maxUnconfirmedStep is the largest step of the wall clock that needs no confirmation.
const maxUnconfirmedStep = 100 * time.Millisecond

// maxDeferredStepDrift is the largest further step of the wall clock after which a deferred step still counts.
const maxDeferredStepDrift = time.Second

// maxReadDuration bounds the time between the values of one reading, unless maxReadAttempts have all exceeded it.
const (
	maxReadDuration = time.Millisecond
	maxReadAttempts = 8
)

// Clock is safe for concurrent use.
type Clock struct {
	base atomic.Pointer[reading]
	// deferredStep is the argument of DeferStep until that step is accepted, or the wall clock changes again.
	deferredStep atomic.Int64
	hasDeferred  atomic.Bool
	isAgreed     atomic.Bool
}

// reading holds the values of the system's clocks at one instant.
type reading struct {
	wall, monotonic time.Time
	// suspended is the total time for which the system was suspended, which the monotonic clock omits.
	suspended time.Duration
}

// New returns a Clock that starts at the wall clock plus wallOffset, which is an injected fault.
func New(wallOffset time.Duration) *Clock {
	c := &Clock{}
	c.base.Store(readClocks(wallOffset, readSuspendedTime))
	return c
}

// readClocks repeats a reading during which the thread was preempted, because that delay would look like a step.
func readClocks(wallOffset time.Duration, readSuspended func() time.Duration) *reading {
	for attempt := 1; ; attempt++ {
		startTime := time.Now()
		now := time.Now()
		result := &reading{wall: now.Add(wallOffset), monotonic: now, suspended: readSuspended()}
		if time.Since(startTime) <= maxReadDuration || attempt == maxReadAttempts {
			return result
		}
	}
}

// Now returns the last accepted wall clock time plus the time that has elapsed since.
func (c *Clock) Now() time.Time {
	base := c.base.Load()
	return base.wall.Add(time.Since(base.monotonic))
}

// GetStartClock returns Now plus a deferred step, which is the clock with which the process has started.
func (c *Clock) GetStartClock() time.Time { return c.Now().Add(time.Duration(c.deferredStep.Load())) }

// SetAgreed sets the result of IsAgreed.
func (c *Clock) SetAgreed(isAgreed bool) { c.isAgreed.Store(isAgreed) }

// IsAgreed reports whether a quorum of members has agreed with c, so that a starting node may adopt its time.
func (c *Clock) IsAgreed() bool { return c.isAgreed.Load() }

// DeferStep sets c back by step, as if the wall clock had stepped forward after the start. It reports false,
// and does nothing, after the first call. No deadline from before the call may be in use afterwards.
func (c *Clock) DeferStep(step time.Duration) bool {
	if c.hasDeferred.Swap(true) {
		return false
	}
	base := *c.base.Load()
	base.wall = base.wall.Add(-step)
	c.base.Store(&base)
	c.deferredStep.Store(int64(step))
	return true
}

// HasDeferredStep reports whether the wall clock is still where the process has started, and ahead of Now.
func (c *Clock) HasDeferredStep() bool { return c.deferredStep.Load() != 0 }

// FollowWallClock sets c to the wall clock if the difference is small, if a suspension of the
// system explains it, or if isConfirmed accepts it. Otherwise it returns that difference.
func (c *Clock) FollowWallClock(wallOffset time.Duration, isConfirmed func(step time.Duration) bool) (ignoredStep time.Duration) {
	base, current := c.base.Load(), readClocks(wallOffset, readSuspendedTime)
	step := current.wall.Round(0).Sub(base.wall.Round(0)) - current.monotonic.Sub(base.monotonic)
	unexplained := step - (current.suspended - base.suspended)
	if (unexplained - time.Duration(c.deferredStep.Load())).Abs() > maxDeferredStepDrift {
		c.deferredStep.Store(0)
	}
	if unexplained.Abs() > maxUnconfirmedStep && !isConfirmed(step) {
		return step
	}
	c.deferredStep.Store(0)
	if step.Abs() >= time.Millisecond {
		c.base.Store(current)
	}
	return 0
}

// ConfirmsStep reports whether a peer's clock, peerOffset ahead of a Clock, is nearer to it after step.
func ConfirmsStep(peerOffset, step time.Duration) bool {
	return step > 0 && peerOffset > step/2 || step < 0 && peerOffset < step/2
}
