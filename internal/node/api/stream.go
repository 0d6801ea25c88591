package api

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/corvane-pay/cairn/internal/async"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type submitStream = connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]

// responseQueue collects a stream's results, from any goroutine and without
// blocking, so that one message carries the results of a whole batch.
type responseQueue struct {
	// capacity counts the items that have been received and not yet answered.
	capacity *semaphore.Weighted
	maxItems int64
	memory   streamMemory
	notify   chan struct{}

	mutex     sync.Mutex
	results   []*cairnv1.SubmitResult
	credits   []*cairnv1.CreditResult
	monitored *partition
}

// SubmitStream implements cairnv1.CairnServiceHandler.
func (s *Server) SubmitStream(ctx context.Context, stream *submitStream) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	maxItems := s.budgets.maxStreamItems
	queue := &responseQueue{capacity: semaphore.NewWeighted(maxItems), maxItems: maxItems, notify: make(chan struct{}, 1)}
	defer queue.memory.releaseAll()
	sender.Go(func() { cancel(queue.sendResponses(ctx, stream)) })
	for {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return queue.capacity.Acquire(ctx, maxItems)
		}
		if err == nil {
			err = s.handleStreamRequest(ctx, stream.Peer().Addr, request, queue)
		}
		if err != nil {
			// The stream's earlier operations may still execute.
			return convertError(err).AssumeEarlierAttempt()
		}
	}
}

func (s *Server) handleStreamRequest(ctx context.Context, address string, request *cairnv1.SubmitStreamRequest, queue *responseQueue) error {
	count := len(request.Submissions) + len(request.CreditQueries)
	if err := checkItemCount(count); err != nil {
		return err
	}
	if request.MonitoredPartition != nil {
		to, err := s.locatePartition(*request.MonitoredPartition, request.Routing)
		if err != nil {
			return err
		}
		queue.update(func() { queue.monitored = s.partitions[to.partition] })
	}
	if err := queue.capacity.Acquire(ctx, int64(count)); err != nil {
		return err
	}
	countResult := queue.memory.addMessage(getCall(ctx).body.takeReservation(), count)
	addResult := func(_ int, result *cairnv1.SubmitResult) {
		queue.update(func() {
			queue.results = append(queue.results, result)
			countResult()
		})
	}
	addCredit := func(_ int, credit *cairnv1.CreditResult) {
		queue.update(func() {
			queue.credits = append(queue.credits, credit)
			countResult()
		})
	}
	if failure := s.limiter.admitOperations(address, time.Now(), count); failure != nil {
		for index, refused := range request.Submissions {
			addResult(index, &cairnv1.SubmitResult{Tag: refused.Tag, Error: failure})
		}
		for index, refused := range request.CreditQueries {
			addCredit(index, &cairnv1.CreditResult{Tag: refused.Tag, Error: failure})
		}
		return nil
	}
	s.startCreditQueries(ctx, request.CreditQueries, request.Routing, addCredit)
	s.startSubmissions(ctx, request.Submissions, request.Routing, addResult)
	return nil
}

// update applies change under the mutex and causes a response.
func (q *responseQueue) update(change func()) {
	q.mutex.Lock()
	change()
	q.mutex.Unlock()
	async.SendSignal(q.notify)
}

// sendResponses sends results as they arrive, and heartbeats while any are outstanding.
func (q *responseQueue) sendResponses(ctx context.Context, stream *submitStream) error {
	for heartbeats := time.Tick(heartbeatInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-q.notify:
		case <-heartbeats:
			if idle := q.capacity.TryAcquire(q.maxItems); idle {
				q.capacity.Release(q.maxItems)
				continue
			}
		}
		response, answeredCount := q.takeResponse()
		if err := stream.Send(response); err != nil {
			return err
		}
		q.capacity.Release(int64(len(response.Results) + len(response.Credits)))
		q.memory.releaseAnswered(answeredCount)
		time.Sleep(flushInterval)
	}
}

// takeResponse also returns the number of request messages that have no result left after response.
func (q *responseQueue) takeResponse() (response *cairnv1.SubmitStreamResponse, answeredCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	response = &cairnv1.SubmitStreamResponse{Results: takeItems(&q.results), Credits: takeItems(&q.credits)}
	if len(q.results)+len(q.credits) > 0 {
		async.SendSignal(q.notify)
	} else {
		answeredCount = q.memory.countAnswered()
	}
	if q.monitored != nil {
		response.IdleMs = uint32(min(q.monitored.measureIdleTime().Milliseconds(), math.MaxUint32))
		status := q.monitored.replica.Status()
		response.LagMs = uint32(min(status.Lag.Milliseconds(), math.MaxUint32))
		response.NotServing = !status.Serving || status.Staleness != nil || status.Lag > maxStreamLag
	}
	return response, answeredCount
}

// takeItems removes and returns the first maxRequestItems of queue.
func takeItems[T any](queue *[]T) []T {
	count := min(len(*queue), maxRequestItems)
	taken := (*queue)[:count:count]
	*queue = (*queue)[count:]
	return taken
}
