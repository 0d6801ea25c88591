package budget

import (
	"context"
	"sync"
)

// TaskLimiter bounds the tasks that each client runs at once, and so the cores that it occupies.
// A client's tasks start in the order of their arrival. TaskLimiter is safe for concurrent use.
type TaskLimiter struct {
	countPerClient int
	mutex          sync.Mutex
	clients        map[string]*clientTasks
}

type clientTasks struct {
	// running has one element for each running task. taskCount includes the waiting ones.
	running   chan struct{}
	taskCount int
}

// NewTaskLimiter returns a TaskLimiter that lets each client run countPerClient tasks.
func NewTaskLimiter(countPerClient int) *TaskLimiter {
	return &TaskLimiter{countPerClient: countPerClient, clients: map[string]*clientTasks{}}
}

// Acquire waits until client may start a task. The task ends at the first call to release.
func (l *TaskLimiter) Acquire(ctx context.Context, client string) (release func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	running := l.addTasks(client, 1)
	select {
	case running <- struct{}{}:
		return sync.OnceFunc(func() {
			<-running
			l.addTasks(client, -1)
		}), nil
	case <-ctx.Done():
		l.addTasks(client, -1)
		return nil, ctx.Err()
	}
}

func (l *TaskLimiter) addTasks(client string, delta int) (running chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tasks := l.clients[client]
	if tasks == nil {
		tasks = &clientTasks{running: make(chan struct{}, l.countPerClient)}
		l.clients[client] = tasks
	}
	tasks.taskCount += delta
	if tasks.taskCount == 0 {
		delete(l.clients, client)
	}
	return tasks.running
}
