package client

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// balanceQueue merges the concurrent balance reads of one partition. A read joins only
// a request that has not been sent, so it shows everything that the client saw before it.
type balanceQueue struct {
	client    *Client
	partition PartitionID
	notify    chan struct{}

	mutex sync.Mutex
	// unsent holds the reads that sendReads has not started. Callers join the last.
	unsent []*sharedBalanceRead
	// callCount counts all calls of readBalance, and activeCount those that have not returned.
	callCount, activeCount int
}

// sharedBalanceRead is canceled when its last caller returns.
type sharedBalanceRead struct {
	*balanceRead
	ctx         context.Context
	cancel      context.CancelFunc
	indexes     map[ChainID]int
	callerCount int
}

func (q *balanceQueue) readBalance(ctx context.Context, id ChainID) (Balance, error) {
	read, index := q.joinRead(id)
	defer q.leaveRead(read)
	err := q.waitForSignal(ctx, read.attested)
	if err == nil && read.needsProof[index] {
		err = q.waitForSignal(ctx, read.finished)
	}
	if err != nil {
		return Balance{}, cairnv1.ConvertError(err)
	}
	return read.results[index].balance, read.results[index].err
}

func (q *balanceQueue) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-q.client.ctx.Done():
		return errClosed
	}
}

// joinRead returns an unsent read that has chain id, and its index there.
func (q *balanceQueue) joinRead(id ChainID) (read *sharedBalanceRead, index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unsent) > 0 {
		read = q.unsent[len(q.unsent)-1]
	}
	if read == nil || read.callerCount == 0 || len(read.ids) == cairnv1.MaxReadItems {
		read = &sharedBalanceRead{balanceRead: newBalanceRead(q.client, q.partition, ReadOptions{}), indexes: map[ChainID]int{}}
		read.ctx, read.cancel = context.WithCancel(q.client.ctx)
		if read.ctx.Err() == nil { // After Close, nothing empties the queue.
			q.unsent = append(q.unsent, read)
		}
		async.SendSignal(q.notify)
	}
	index, isListed := read.indexes[id]
	if !isListed {
		index = len(read.ids)
		read.indexes[id] = index
		read.ids = append(read.ids, id)
	}
	read.callerCount++
	q.callCount++
	q.activeCount++
	return read, index
}

func (q *balanceQueue) leaveRead(read *sharedBalanceRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	if read.callerCount--; read.callerCount == 0 {
		read.cancel()
	}
}

// sendReads starts the reads until ctx ends.
func (q *balanceQueue) sendReads(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.notify:
		}
		q.waitForCallers(ctx)
		q.mutex.Lock()
		reads := q.unsent
		q.unsent = nil
		q.mutex.Unlock()
		for _, read := range reads {
			q.client.tasks.Go(func() { read.fetchBalances(read.ctx) })
		}
	}
}

// waitForCallers returns at once for a sole caller, and otherwise when no more arrive, or after maxBalanceDelay.
func (q *balanceQueue) waitForCallers(ctx context.Context) {
	previousCount := -1
	for deadline := time.Now().Add(maxBalanceDelay); time.Now().Before(deadline); {
		q.mutex.Lock()
		callCount, activeCount := q.callCount, q.activeCount
		q.mutex.Unlock()
		if activeCount <= 1 || callCount == previousCount || async.Sleep(ctx, balanceArrivalTimeout) != nil {
			return
		}
		previousCount = callCount
	}
}
