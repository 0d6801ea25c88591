package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Runner is the production Loop: one goroutine and the system clock.
type Runner struct {
	mutex   sync.Mutex
	queue   []func()
	wakeup  chan struct{}
	stopped atomic.Bool
	// active counts the loop's goroutine and the offloaded work.
	active sync.WaitGroup

	busyNanoseconds atomic.Int64
}

// NewRunner starts a loop. The caller must call Stop.
func NewRunner() *Runner {
	r := &Runner{wakeup: make(chan struct{}, 1)}
	r.active.Go(r.runTasks)
	return r
}

// Stop discards the queued tasks, and waits for the running one and for offloaded
// work. A task must not call it.
func (r *Runner) Stop() {
	r.mutex.Lock()
	if !r.stopped.Swap(true) {
		close(r.wakeup)
	}
	r.mutex.Unlock()
	r.active.Wait()
}

// BusyTime returns the total time that the loop has spent in tasks.
func (r *Runner) BusyTime() time.Duration { return time.Duration(r.busyNanoseconds.Load()) }

// Now implements Loop.
func (*Runner) Now() time.Time { return time.Now() }

// Post implements Loop.
func (r *Runner) Post(task func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped.Load() {
		return
	}
	if r.queue = append(r.queue, task); len(r.queue) == 1 {
		// The channel is empty: runTasks receives from it before it empties the queue.
		r.wakeup <- struct{}{}
	}
}

// Schedule implements Loop.
func (r *Runner) Schedule(delay time.Duration, task func()) (cancel func()) {
	var canceled atomic.Bool
	timer := time.AfterFunc(delay, func() {
		r.Post(func() {
			if !canceled.Load() {
				task()
			}
		})
	})
	return func() {
		canceled.Store(true)
		timer.Stop()
	}
}

// Offload implements Loop.
func (r *Runner) Offload(work, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.stopped.Load() {
		r.active.Go(func() {
			work()
			r.Post(done)
		})
	}
}

// RunParallel implements Loop. The caller takes part, and waits only for calls
// that have started, so on a busy machine it costs no more than a sequential loop.
func (*Runner) RunParallel(count int, work func(index int)) {
	var nextIndex atomic.Int64
	var remaining sync.WaitGroup
	remaining.Add(count)
	claimWork := func() {
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			work(int(index))
			remaining.Done()
		}
	}
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		go claimWork()
	}
	claimWork()
	remaining.Wait()
}

func (r *Runner) runTasks() {
	var tasks []func()
	for range r.wakeup {
		r.mutex.Lock()
		tasks, r.queue = r.queue, tasks[:0]
		r.mutex.Unlock()
		start := time.Now()
		for index, task := range tasks {
			if r.stopped.Load() {
				return
			}
			tasks[index] = nil
			task()
		}
		r.busyNanoseconds.Add(int64(time.Since(start)))
	}
}
