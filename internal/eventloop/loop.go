// Package eventloop defines the scheduler that all stateful protocol code runs
// on, and its production implementation. Code that uses only a Loop for time
// and concurrency runs unchanged in the deterministic simulator. The package
// imports only the standard library.
package eventloop

import "time"

// Loop runs tasks one at a time. State that only a loop's tasks access needs no
// lock. Every method is safe to call from any goroutine. After the loop stops,
// tasks are discarded.
type Loop interface {
	// Now returns the node's wall-clock time.
	Now() time.Time
	// Post queues task. Tasks run in the order in which they were posted.
	Post(task func())
	// Schedule runs task on the loop after delay. A cancel call made on the
	// loop before task starts prevents it from running.
	Schedule(delay time.Duration, task func()) (cancel func())
	// Offload runs work, which may block, outside the loop, and then runs done
	// on the loop. Separate calls run concurrently and finish in any order.
	// work may start only when the current task ends, so no task may wait for it.
	Offload(work, done func())
	// RunParallel calls work for each index in [0, count), concurrently and in
	// any order, and returns when all calls have returned.
	RunParallel(count int, work func(index int))
}
