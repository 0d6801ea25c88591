package budget

import (
	"context"
	"sync"
)

// Workers bounds the tasks that each client runs at once, and so the cores that it occupies.
// A client's tasks start in the order of their arrival. Workers is safe for concurrent use.
type Workers struct {
	countPerClient int
	mutex          sync.Mutex
	clients        map[string]*clientWorkers
}

type clientWorkers struct {
	// running has one element for each running task. taskCount includes the waiting ones.
	running   chan struct{}
	taskCount int
}

// NewWorkers returns Workers that let each client run countPerClient tasks.
func NewWorkers(countPerClient int) *Workers {
	return &Workers{countPerClient: countPerClient, clients: map[string]*clientWorkers{}}
}

// Acquire waits until client may start a task. The task ends at the first call to release.
func (w *Workers) Acquire(ctx context.Context, client string) (release func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	running := w.addTasks(client, 1)
	select {
	case running <- struct{}{}:
		return sync.OnceFunc(func() {
			<-running
			w.addTasks(client, -1)
		}), nil
	case <-ctx.Done():
		w.addTasks(client, -1)
		return nil, ctx.Err()
	}
}

func (w *Workers) addTasks(client string, delta int) (running chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	workers := w.clients[client]
	if workers == nil {
		workers = &clientWorkers{running: make(chan struct{}, w.countPerClient)}
		w.clients[client] = workers
	}
	workers.taskCount += delta
	if workers.taskCount == 0 {
		delete(w.clients, client)
	}
	return workers.running
}
