package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Runner is the production Loop. Its tasks run on one helper goroutine at a time, and need not stay on the same.
// A helper that finishes offloaded work while no task runs continues with the tasks, which saves waking a thread.
type Runner struct {
	now   func() time.Time
	mutex sync.Mutex
	queue []func()
	// isRunning reports that a helper is in runTasks or about to call it. That helper owns spareQueue.
	isRunning  bool
	spareQueue []func()
	stopped    atomic.Bool
	// idleHelpers passes work to a goroutine that has finished its previous work.
	idleHelpers chan func()
	helpers     sync.WaitGroup

	busyNanoseconds atomic.Int64
	limiter         Limiter
	isUrgent        atomic.Bool
}

// NewRunner returns a running loop. The caller must call Stop.
func NewRunner(limiter Limiter, now func() time.Time) *Runner {
	return &Runner{now: now, limiter: limiter, idleHelpers: make(chan func())}
}

// Stop discards the queued tasks, and waits for the running one and for offloaded
// work. A task must not call it.
func (r *Runner) Stop() {
	r.mutex.Lock()
	if !r.stopped.Swap(true) {
		close(r.idleHelpers)
	}
	r.mutex.Unlock()
	r.helpers.Wait()
}

// BusyTime returns the total time that the loop has spent in tasks.
func (r *Runner) BusyTime() time.Duration { return time.Duration(r.busyNanoseconds.Load()) }

// SetUrgent chooses whether RunParallel proceeds when the limiter has no free slot.
func (r *Runner) SetUrgent(isUrgent bool) { r.isUrgent.Store(isUrgent) }

// Now implements Loop.
func (r *Runner) Now() time.Time { return r.now() }

// Post implements Loop.
func (r *Runner) Post(task func()) {
	if r.queueTask(task) {
		r.startWork(r.runTasks)
	}
}

// queueTask reports whether the caller must see to a call of runTasks.
func (r *Runner) queueTask(task func()) (wasIdle bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped.Load() {
		return false
	}
	r.queue = append(r.queue, task)
	wasIdle, r.isRunning = !r.isRunning, true
	return wasIdle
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
	r.startWork(func() {
		work()
		if r.queueTask(done) {
			r.runTasks()
		}
	})
}

// startWork runs work on a helper goroutine, or reports false if the loop has stopped.
// It reuses helpers, because a new one would have to grow its stack.
func (r *Runner) startWork(work func()) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped.Load() {
		return false
	}
	select {
	case r.idleHelpers <- work:
	default:
		r.helpers.Go(func() {
			work()
			for next := range r.idleHelpers {
				next()
			}
		})
	}
	return true
}

// RunParallel implements Loop. The caller takes part, and waits only for calls
// that have started, so on a busy machine it costs no more than a sequential loop.
func (r *Runner) RunParallel(count int, work func(index int)) {
	if count == 0 {
		return
	}
	var nextIndex atomic.Int64
	var remaining sync.WaitGroup
	remaining.Add(count)
	claimWork := func(hasSlot bool) {
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			work(int(index))
			remaining.Done()
		}
		if hasSlot {
			r.limiter.releaseSlot()
		}
	}
	isUrgent := r.isUrgent.Load()
	callerHasSlot := r.limiter.acquireSlot(!isUrgent)
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		if hasSlot := r.limiter.acquireSlot(false); hasSlot || isUrgent {
			if !r.startWork(func() { claimWork(hasSlot) }) {
				claimWork(hasSlot)
			}
		}
	}
	claimWork(callerHasSlot)
	remaining.Wait()
}

// runTasks returns once the queue is empty.
func (r *Runner) runTasks() {
	for tasks := r.takeTasks(); len(tasks) > 0; tasks = r.takeTasks() {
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

// takeTasks empties the queue. Its result is valid until the next call.
func (r *Runner) takeTasks() []func() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spareQueue, r.queue = r.queue, r.spareQueue[:0]
	r.isRunning = len(r.spareQueue) > 0
	return r.spareQueue
}
