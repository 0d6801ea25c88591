package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// balanceQueue merges the concurrent balance reads of one partition. A read joins only
// a request that has not been sent, so it shows everything that the client saw before it.
//
// The callers of one request wake together, and would queue at any lock that they take afterwards. So they take none.
type balanceQueue struct {
	client    *Client
	partition PartitionID
	notify    chan struct{}
	// callCount counts all calls of readBalance, and returnCount those that have returned.
	callCount, returnCount atomic.Int64

	mutex sync.Mutex
	// unsent holds the reads that sendReads has not started. Callers join the last.
	unsent   []*sharedBalanceRead
	isClosed bool
}

// sharedBalanceRead is canceled when its last reference ends. Each caller has one, and the queue until it sends the read.
type sharedBalanceRead struct {
	*balanceRead
	ctx            context.Context
	cancel         context.CancelFunc
	indexes        map[ChainID]int
	referenceCount atomic.Int64
}

func (r *sharedBalanceRead) releaseReference() {
	if r.referenceCount.Add(-1) == 0 {
		r.cancel()
	}
}

func (q *balanceQueue) readBalance(ctx context.Context, id ChainID) (Balance, error) {
	read, index := q.joinRead(id)
	if read == nil {
		return Balance{}, cairnv1.ConvertError(errClosed)
	}
	defer q.returnCount.Add(1)
	defer read.releaseReference()
	err := waitForSignal(ctx, read.attested)
	if err == nil && read.needsProof[index] {
		err = waitForSignal(ctx, read.finished)
	}
	if err != nil {
		return Balance{}, cairnv1.ConvertError(err)
	}
	return read.results[index].balance, read.results[index].err
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinRead returns an unsent read that has chain id, and its index there. It returns nil after Close.
func (q *balanceQueue) joinRead(id ChainID) (read *sharedBalanceRead, index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return nil, 0
	}
	q.callCount.Add(1)
	if len(q.unsent) > 0 {
		read = q.unsent[len(q.unsent)-1]
	}
	if read == nil || len(read.ids) == cairnv1.MaxReadItems {
		read = &sharedBalanceRead{balanceRead: newBalanceRead(q.client, q.partition, ReadOptions{}), indexes: map[ChainID]int{}}
		read.ctx, read.cancel = context.WithCancel(q.client.ctx)
		read.referenceCount.Store(1)
		q.unsent = append(q.unsent, read)
		async.SendSignal(q.notify)
	}
	index, isListed := read.indexes[id]
	if !isListed {
		index = len(read.ids)
		read.indexes[id] = index
		read.ids = append(read.ids, id)
	}
	read.referenceCount.Add(1)
	return read, index
}

// sendReads starts the reads until ctx ends, and then the remaining ones, which fail.
func (q *balanceQueue) sendReads(ctx context.Context) {
	var window answerWindow
	for isClosed := false; !isClosed; {
		select {
		case <-ctx.Done():
			isClosed = true
		case <-q.notify:
			q.waitForCallers(ctx)
			window.waitForRoom(ctx)
		}
		q.mutex.Lock()
		reads := q.unsent
		q.unsent, q.isClosed = nil, isClosed
		q.mutex.Unlock()
		for _, read := range reads {
			read.releaseReference()
			q.client.tasks.Go(func() { read.fetchBalances(read.ctx) })
		}
		if len(reads) > 0 {
			window.addRound(reads[0].attested)
		}
	}
}

// answerWindow holds, oldest first, a channel for each of the latest rounds of requests, which its first answer closes.
type answerWindow [maxUnansweredBalanceRounds]<-chan struct{}

func (w *answerWindow) addRound(answered <-chan struct{}) {
	copy(w[:], w[1:])
	w[len(w)-1] = answered
}

// waitForRoom returns once the oldest round has its answer, or after maxBalanceBacklogDelay.
func (w *answerWindow) waitForRoom(ctx context.Context) {
	if w[0] != nil {
		ctx, cancel := context.WithTimeout(ctx, maxBalanceBacklogDelay)
		defer cancel()
		_ = waitForSignal(ctx, w[0]) // The next round starts in either case.
	}
}

// waitForCallers returns at once for a sole caller, and otherwise when no more arrive, or after maxBalanceDelay.
func (q *balanceQueue) waitForCallers(ctx context.Context) {
	previousCount := int64(-1)
	for deadline := time.Now().Add(maxBalanceDelay); time.Now().Before(deadline); {
		callCount := q.callCount.Load()
		if callCount-q.returnCount.Load() <= 1 || callCount == previousCount || async.Sleep(ctx, balanceArrivalTimeout) != nil {
			return
		}
		previousCount = callCount
	}
}
