package eventloop

// Limiter bounds the RunParallel work that several runners do at once. Go has no
// goroutine priorities, and polls the network only while a processor is idle. Work that
// waits here leaves processors to votes and to urgent runners. See docs/internals/architecture.md#concurrency.
type Limiter chan struct{}

// maxWorkersPerSlot bounds the goroutines of one urgent RunParallel. They cover every core, and leave threads for other work.
const maxWorkersPerSlot = 2

// NewLimiter returns a Limiter for slotCount concurrent calls.
func NewLimiter(slotCount int) Limiter { return make(Limiter, slotCount) }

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
