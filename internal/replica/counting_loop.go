package replica

import "github.com/corvane-pay/cairn/internal/eventloop"

// countingLoop counts offloaded work, so that a restore can wait for the store
// writes of the ledger that it replaces.
type countingLoop struct {
	eventloop.Loop
	pendingCount int
	waiters      []*offloadWaiter
}

type offloadWaiter struct {
	remaining int
	callback  func()
}

func (l *countingLoop) Offload(work, done func()) {
	l.pendingCount++
	earlierWaiterCount := len(l.waiters)
	l.Loop.Offload(work, func() {
		l.pendingCount--
		laterWaiters := l.waiters[earlierWaiterCount:]
		done()
		for _, waiter := range laterWaiters {
			if waiter.remaining--; waiter.remaining == 0 {
				waiter.callback()
				waiter.callback = nil
			}
		}
	})
}

// runAfterPending runs callback once the work offloaded so far is done.
func (l *countingLoop) runAfterPending(callback func()) {
	if l.pendingCount == 0 {
		l.Post(callback)
		return
	}
	l.waiters = append(l.waiters, &offloadWaiter{l.pendingCount, callback})
}
