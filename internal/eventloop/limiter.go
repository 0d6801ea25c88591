package eventloop

import "time"

const slotPollInterval = 2 * time.Millisecond

// Limiter bounds the RunParallel work that several runners do at once. Go has no
// goroutine priorities, and polls the network only while a processor is idle. Work that
// waits here leaves processors to votes and to urgent runners. See journal/compute-slots.md.
type Limiter chan struct{}

// NewLimiter returns a Limiter for slotCount concurrent calls.
func NewLimiter(slotCount int) Limiter { return make(Limiter, slotCount) }

// WaitForFreeSlot returns when a slot is free, or after timeout. Background work calls it
// between short steps. It takes no slot, since RunParallel would then use fewer cores.
func (l Limiter) WaitForFreeSlot(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); len(l) == cap(l) && time.Now().Before(deadline); {
		time.Sleep(slotPollInterval)
	}
}

// acquireSlot reports whether it has taken a slot, which it always has if mayWait is set.
func (l Limiter) acquireSlot(mayWait bool) bool {
	if mayWait {
		l <- struct{}{}
		return true
	}
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

func (l Limiter) releaseSlot() { <-l }
