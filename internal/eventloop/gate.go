package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// Gate is a Loop whose tasks share their state with long work that runs outside the loop.
// While such work runs, the gate is closed and holds its tasks, in order. The tasks of the
// underlying loop continue, and must not access that state.
//
// The methods beyond those of Loop must be called on the underlying loop.
type Gate struct {
	Loop
	held                []func()
	isClosed, isRunning bool
	closedNanoseconds   atomic.Int64
}

// NewGate returns an open gate on loop.
func NewGate(loop Loop) *Gate { return &Gate{Loop: loop} }

// Post implements Loop.
func (g *Gate) Post(task func()) { g.Loop.Post(func() { g.RunTask(task) }) }

// Schedule implements Loop.
func (g *Gate) Schedule(delay time.Duration, task func()) (cancel func()) {
	var isCanceled atomic.Bool
	cancelTimer := g.Loop.Schedule(delay, func() {
		g.RunTask(func() {
			if !isCanceled.Load() {
				task()
			}
		})
	})
	return func() {
		isCanceled.Store(true)
		cancelTimer()
	}
}

// Offload implements Loop.
func (g *Gate) Offload(work, done func()) { g.Loop.Offload(work, func() { g.RunTask(done) }) }

// IsClosed reports whether exclusive work is under way. That work may call it too.
func (g *Gate) IsClosed() bool { return g.isClosed }

// ClosedTime returns the total duration of the finished exclusive work. Any goroutine may call it.
func (g *Gate) ClosedTime() time.Duration { return time.Duration(g.closedNanoseconds.Load()) }

// RunTask runs task as soon as the gate is open and its earlier tasks have returned.
func (g *Gate) RunTask(task func()) {
	g.held = append(g.held, task)
	g.runHeldTasks()
}

// RunExclusive runs prepare like a task. Unless work is nil, work then runs outside the
// loop and done on it, with no other task of the gate between the three.
func (g *Gate) RunExclusive(prepare func() (work, done func())) {
	g.RunTask(func() {
		work, done := prepare()
		if work == nil {
			return
		}
		g.isClosed = true
		start := g.Now()
		g.Loop.Offload(work, func() {
			g.closedNanoseconds.Add(int64(max(g.Now().Sub(start), 0)))
			g.isClosed, g.held = false, slices.Insert(g.held, 0, done)
			g.runHeldTasks()
		})
	})
}

func (g *Gate) runHeldTasks() {
	if g.isRunning {
		return
	}
	g.isRunning = true
	count := 0
	for ; count < len(g.held) && !g.isClosed; count++ {
		if runner, isRunner := g.Loop.(*Runner); isRunner && count > 0 {
			runner.startDeferred() // The held tasks are one task of the runner, and must not delay the work of an earlier one.
		}
		g.held[count]()
	}
	if count > 0 {
		g.held = slices.Delete(g.held, 0, count)
	}
	g.isRunning = false
}
