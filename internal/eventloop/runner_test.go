package eventloop_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
)

// The race detector checks that the tasks, which change helpers, never overlap.
func TestRunnerKeepsTheOrderOfTasksThatOffloadWork(t *testing.T) {
	const taskCount = 2000
	runner := eventloop.NewRunner(eventloop.NewLimiter(1), time.Now)
	defer runner.Stop()
	var pending sync.WaitGroup
	var order []int
	doneCount := 0
	finishWork := func() {
		doneCount++
		pending.Done()
	}
	pending.Add(3 * taskCount)
	for index := range taskCount {
		runner.Post(func() {
			order = append(order, index)
			runner.Offload(func() {}, finishWork)
			runner.Offload(func() {}, finishWork)
		})
		runner.Offload(func() {}, finishWork)
	}
	pending.Wait()
	require.Equal(t, 3*taskCount, doneCount)
	require.Len(t, order, taskCount)
	require.IsIncreasing(t, order)
}

func TestBlockedWorkOfTheLastTaskDelaysNoLaterTask(t *testing.T) {
	t.Parallel()
	runner := eventloop.NewRunner(eventloop.NewLimiter(1), time.Now)
	defer runner.Stop()
	started, released, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
	runner.Post(func() {
		runner.Offload(func() {
			close(started)
			<-released
		}, func() { close(finished) })
	})
	<-started
	runner.Post(func() { close(released) })
	<-finished
}

func TestHeldTaskOfAGateDoesNotDelayTheWorkOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	runner := eventloop.NewRunner(eventloop.NewLimiter(1), time.Now)
	defer runner.Stop()
	gate := eventloop.NewGate(runner)
	started, finished := make(chan struct{}), make(chan struct{})
	runner.Post(func() {
		gate.RunExclusive(func() (work, done func()) {
			return func() {}, func() { gate.Offload(func() { close(started) }, func() {}) }
		})
		gate.RunTask(func() {
			<-started
			close(finished)
		})
	})
	<-finished
}
