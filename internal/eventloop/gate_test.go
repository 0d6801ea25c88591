package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGateHoldsItsTasksInOrderWhileTheLoopContinues(t *testing.T) {
	scheduler := NewScheduler(1, time.Unix(0, 0))
	loop := scheduler.NewLoop()
	loop.MaxOffloadDelay = time.Hour
	gate := NewGate(loop)
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	gate.Post(func() {
		gate.RunExclusive(func() (work, done func()) { return nil, nil })
		gate.RunExclusive(func() (work, done func()) { return record("work"), record("done") })
		record("requester returns")()
	})
	gate.Post(record("first"))
	cancel := gate.Schedule(time.Nanosecond, record("canceled while held"))
	gate.Schedule(2*time.Nanosecond, record("timer"))
	loop.Schedule(3*time.Nanosecond, func() {
		require.True(t, gate.IsClosed())
		cancel()
		record("loop")()
	})
	scheduler.RunFor(3 * time.Hour)
	require.Equal(t, []string{"requester returns", "loop", "work", "done", "first", "timer"}, events)
}

// The race detector checks this test.
func TestGateTasksShareStateWithExclusiveWork(t *testing.T) {
	const roundCount = 500
	runner := NewRunner(NewLimiter(1), time.Now)
	defer runner.Stop()
	gate, count, finished := NewGate(runner), 0, make(chan struct{})
	increment := func() {
		count++
		if count == 5*roundCount {
			close(finished)
		}
	}
	for range roundCount {
		gate.Post(func() {
			gate.RunExclusive(func() (work, done func()) { return increment, increment })
			increment()
		})
		gate.Schedule(0, increment)
		gate.Offload(func() {}, increment)
	}
	<-finished
	require.Equal(t, 5*roundCount, count)
}
