package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Runner is the production Loop. Its tasks run on one helper goroutine at a time, and need not stay on the same.
// A helper goes from the last task to the work that this has offloaded, and from finished work to its done task,
// because waking another thread costs more CPU time than most tasks do.
type Runner struct {
	now   func() time.Time
	mutex sync.Mutex
	queue []func()
	// isRunning reports that a helper runs the tasks, or is about to.
	isRunning bool
	// deferred is the latest work that was offloaded during the current task. It starts when that ends.
	deferred offloadedWork
	stopped  atomic.Bool
	// idleHelpers passes work to a goroutine that has finished its previous work.
	idleHelpers chan func()
	helpers     sync.WaitGroup

	busyNanoseconds atomic.Int64
	limiter         Limiter
	isUrgent        atomic.Bool
}

type offloadedWork struct{ work, done func() }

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

// IsUrgent returns the argument of the latest SetUrgent.
func (r *Runner) IsUrgent() bool { return r.isUrgent.Load() }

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
	next := offloadedWork{work, done}
	r.mutex.Lock()
	if r.isRunning {
		next, r.deferred = r.deferred, next
	}
	r.mutex.Unlock()
	r.startOffloaded(next)
}

// startDeferred starts the work that the current task has offloaded so far.
func (r *Runner) startDeferred() {
	r.mutex.Lock()
	next := r.deferred
	r.deferred = offloadedWork{}
	r.mutex.Unlock()
	r.startOffloaded(next)
}

func (r *Runner) startOffloaded(next offloadedWork) {
	if next.work == nil {
		return
	}
	r.startWork(func() {
		next.work()
		if r.queueTask(next.done) {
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
	for range min(count, runtime.GOMAXPROCS(0), maxWorkersPerSlot*cap(r.limiter)) - 1 {
		if hasSlot := r.limiter.acquireSlot(false); hasSlot || isUrgent {
			if !r.startWork(func() { claimWork(hasSlot) }) {
				claimWork(hasSlot)
			}
		}
	}
	claimWork(callerHasSlot)
	remaining.Wait()
}

// runTasks returns once nothing is left to do, or another helper runs the tasks.
func (r *Runner) runTasks() {
	for isOwner := true; isOwner && !r.stopped.Load(); {
		task, deferred := r.takeTask()
		switch {
		case task != nil:
			r.startOffloaded(deferred)
			start := time.Now()
			task()
			r.busyNanoseconds.Add(int64(time.Since(start)))
		case deferred.work != nil:
			deferred.work()
			isOwner = r.queueTask(deferred.done)
		default:
			return
		}
	}
}

// takeTask returns a nil task, and clears isRunning, if the queue is empty.
func (r *Runner) takeTask() (task func(), deferred offloadedWork) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning = len(r.queue) > 0; r.isRunning {
		task = r.queue[0]
		r.queue[0], r.queue = nil, r.queue[1:]
	}
	deferred, r.deferred = r.deferred, offloadedWork{}
	return task, deferred
}
