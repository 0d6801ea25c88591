package eventloop

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// testLoopContract checks a Loop. advanceTime runs it for a virtual duration.
func testLoopContract(t *testing.T, loop Loop, advanceTime func(time.Duration), stopLoop func()) {
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	var indexSum atomic.Int64
	loop.Post(func() {
		loop.Schedule(2*time.Second, record("timer"))
		loop.Schedule(time.Hour, record("after stop"))
		loop.Schedule(0, record("canceled"))()
		loop.Post(record("first"))
		loop.Post(record("second"))
		loop.Offload(func() {}, record("offloaded"))
		loop.RunParallel(0, nil)
		loop.RunParallel(100, func(index int) { indexSum.Add(int64(index)) })
	})
	advanceTime(time.Minute)
	stopLoop()
	loop.Post(record("after stop"))
	loop.Offload(record("after stop"), nil)
	advanceTime(2 * time.Hour)
	require.Equal(t, []string{"first", "second", "offloaded", "timer"}, events)
	require.EqualValues(t, 4950, indexSum.Load())
}

func TestRunnerKeepsTheLoopContract(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(NewLimiter(2), time.Now)
		testLoopContract(t, runner, time.Sleep, runner.Stop)
	})
}

func TestVirtualLoopKeepsTheLoopContract(t *testing.T) {
	scheduler := NewScheduler(1, time.Unix(0, 0))
	loop := scheduler.NewLoop()
	testLoopContract(t, loop, scheduler.RunFor, loop.Stop)
}

func TestPausedLoopResumesInOrder(t *testing.T) {
	scheduler := NewScheduler(1, time.Unix(0, 0))
	loop := scheduler.NewLoop()
	var order []int
	loop.Pause()
	loop.Post(func() { order = append(order, 1) })
	scheduler.RunFor(time.Second)
	require.Empty(t, order)
	loop.Post(func() { order = append(order, 2) })
	loop.Resume()
	scheduler.RunFor(0)
	require.Equal(t, []int{1, 2}, order)
	require.Equal(t, time.Unix(1, 0), loop.Now())
}

func TestOffloadOrderDependsOnlyOnSeed(t *testing.T) {
	recordOrder := func(seed uint64) (order []int) {
		scheduler := NewScheduler(seed, time.Unix(0, 0))
		for index := range 20 {
			scheduler.NewLoop().Offload(func() {}, func() { order = append(order, index) })
		}
		require.True(t, scheduler.RunUntil(time.Second, func() bool { return len(order) == 20 }))
		return order
	}
	require.Equal(t, recordOrder(1), recordOrder(1))
	require.NotEqual(t, recordOrder(1), recordOrder(2))
	require.False(t, slices.IsSorted(recordOrder(1)))
}

func TestLimiterDelaysOnlyRunnersThatAreNotUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 2
		limiter, release := NewLimiter(slotCount), make(chan struct{})
		var startedCount atomic.Int64
		startWork := func(isUrgent bool) int {
			runner := NewRunner(limiter, time.Now)
			t.Cleanup(runner.Stop)
			runner.SetUrgent(isUrgent)
			go runner.RunParallel(1, func(int) { startedCount.Add(1); <-release })
			synctest.Wait()
			return int(startedCount.Load())
		}
		counts := []int{startWork(true), startWork(false), startWork(false), startWork(true)}
		close(release)
		synctest.Wait()
		require.Equal(t, []int{1, 2, 2, 3}, counts)
		require.EqualValues(t, 4, startedCount.Load())
		require.Empty(t, limiter)
	})
}

func TestOffloadedWorkCanRunInParallelAfterStop(t *testing.T) {
	limiter := NewLimiter(4)
	runner := NewRunner(limiter, time.Now)
	runner.Stop()
	var callCount atomic.Int64
	runner.RunParallel(8, func(int) { callCount.Add(1) })
	require.EqualValues(t, 8, callCount.Load())
	require.Empty(t, limiter)
}
