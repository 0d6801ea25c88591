package api

import (
	"context"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// watchIndex wakes, for each batch of one partition, only the streams that follow a chain with a block in it.
type watchIndex struct {
	// queueMutex is the only lock that the replica's loop takes.
	queueMutex sync.Mutex
	batches    []*engine.Batch
	notify     chan struct{}

	mutex         sync.RWMutex
	subscriptions map[protocol.ChainID][]*watchSubscription
	// latestHeight is that of the batch that was dispatched last.
	latestHeight protocol.BatchHeight
}

// watchSubscription collects the chains of one stream that have new blocks.
type watchSubscription struct {
	notify chan struct{}

	mutex   sync.Mutex
	changed map[protocol.ChainID]bool
	// height is that of the latest batch that has changed one of them.
	height protocol.BatchHeight
}

func newWatchIndex() *watchIndex {
	return &watchIndex{notify: make(chan struct{}, 1), subscriptions: map[protocol.ChainID][]*watchSubscription{}}
}

// subscribe returns a subscription to every batch that is applied after the call.
func (x *watchIndex) subscribe(ids []protocol.ChainID) (_ *watchSubscription, cancel func()) {
	added := &watchSubscription{notify: make(chan struct{}, 1), changed: map[protocol.ChainID]bool{}}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, id := range ids {
		x.subscriptions[id] = append(x.subscriptions[id], added)
	}
	return added, func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		for _, id := range ids {
			x.subscriptions[id] = slices.DeleteFunc(x.subscriptions[id], func(each *watchSubscription) bool { return each == added })
			if len(x.subscriptions[id]) == 0 {
				delete(x.subscriptions, id)
			}
		}
	}
}

// addBatch runs on the replica's loop.
func (x *watchIndex) addBatch(batch *engine.Batch) {
	x.queueMutex.Lock()
	x.batches = append(x.batches, batch)
	x.queueMutex.Unlock()
	async.SendSignal(x.notify)
}

// dispatchBatches calls dispatchBatch for each batch of addBatch, until ctx ends.
func (x *watchIndex) dispatchBatches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-x.notify:
		}
		x.queueMutex.Lock()
		batches := x.batches
		x.batches = nil
		x.queueMutex.Unlock()
		for _, batch := range batches {
			x.dispatchBatch(batch)
		}
	}
}

// dispatchBatch must not run concurrently with itself.
func (x *watchIndex) dispatchBatch(batch *engine.Batch) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	height := batch.Certificate.Header.Height
	hasGap := height != x.latestHeight+1
	x.latestHeight = height
	if len(x.subscriptions) == 0 {
		return
	}
	var changed []*watchSubscription
	markChain := func(id protocol.ChainID) {
		for _, subscription := range x.subscriptions[id] {
			if subscription.markChain(id, height) {
				changed = append(changed, subscription)
			}
		}
	}
	if hasGap { // A restore has skipped batches, in which any chain may have a block.
		for id := range x.subscriptions {
			markChain(id)
		}
	} else {
		for id := range batch.Body.IterateChains {
			markChain(id)
		}
	}
	for _, subscription := range changed {
		async.SendSignal(subscription.notify)
	}
}

// markChain reports whether id is the first change since takeChanges.
func (s *watchSubscription) markChain(id protocol.ChainID, height protocol.BatchHeight) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst = len(s.changed) == 0
	s.changed[id], s.height = true, height
	return isFirst
}

// takeChanges returns the chains with new blocks since the previous call, and a height that includes those blocks.
func (s *watchSubscription) takeChanges() (ids []protocol.ChainID, height protocol.BatchHeight) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.changed {
		ids = append(ids, id)
	}
	clear(s.changed)
	return ids, s.height
}
