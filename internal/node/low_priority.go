package node

import (
	"runtime"
	"sync"
)

// lowPriorityPool runs work on threads that the kernel preempts for the node's other threads. Go has no priorities, so
// a vote or an execution otherwise shares its core equally with the signature checks of other partitions.
type lowPriorityPool struct {
	tasks   chan func()
	threads sync.WaitGroup
}

// startLowPriorityPool raises the nice value of threadCount threads by niceness. The caller must call stopThreads.
func startLowPriorityPool(threadCount, niceness int) *lowPriorityPool {
	pool := &lowPriorityPool{tasks: make(chan func())}
	for range threadCount {
		pool.threads.Go(func() {
			// The thread ends with the goroutine, because only a privileged process could raise its priority again.
			runtime.LockOSThread()
			_ = lowerThreadPriority(niceness) // A kernel that refuses this is only slower.
			for task := range pool.tasks {
				task()
			}
		})
	}
	return pool
}

// runWork returns when work has. It is safe for concurrent use.
func (p *lowPriorityPool) runWork(work func()) {
	done := make(chan struct{})
	p.tasks <- func() {
		work()
		close(done)
	}
	<-done
}

// stopThreads must follow the last runWork.
func (p *lowPriorityPool) stopThreads() {
	close(p.tasks)
	p.threads.Wait()
}
