package api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// idleWatchInterval is the time after which a stream without new blocks checks its node and sends a response.
	idleWatchInterval = time.Second
	// Each stream that a round wakes delays the next round by wakeSpacing, up to maxWakeInterval. So few streams get each block
	// at once, and many get those of several batches with one write each. See journal/watch-streams.md.
	wakeSpacing     = time.Millisecond
	maxWakeInterval = 100 * time.Millisecond
)

// watchIndex wakes the streams of one partition in rounds: those that follow a chain with a new block, and those that have been idle.
type watchIndex struct {
	// queueMutex is the only lock for which the replica's loop waits.
	queueMutex sync.Mutex
	batches    []*engine.Batch
	notify     chan struct{}

	mutex         sync.Mutex
	subscriptions map[protocol.ChainID][]*watchSubscription
	// byWakeTime has every *watchSubscription, the least recently woken first.
	byWakeTime list.List
	// changed holds the subscriptions with isDue set.
	changed []*watchSubscription
	// latestHeight is that of the batch that was dispatched last.
	latestHeight protocol.BatchHeight
}

// watchSubscription collects the chains of one stream that have new blocks.
type watchSubscription struct {
	notify chan struct{}
	// The mutex of the index guards these.
	element *list.Element
	wokenAt time.Time
	isDue   bool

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
	defer async.SendSignal(x.notify)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	added.element, added.wokenAt = x.byWakeTime.PushBack(added), time.Now()
	for _, id := range ids {
		x.subscriptions[id] = append(x.subscriptions[id], added)
	}
	return added, func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.byWakeTime.Remove(added.element)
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
	if x.skipUnwatchedBatch(batch) {
		return
	}
	x.queueMutex.Lock()
	x.batches = append(x.batches, batch)
	x.queueMutex.Unlock()
	async.SendSignal(x.notify)
}

// skipUnwatchedBatch reports true only if the partition has no stream, so that dispatchBatches need not wake.
func (x *watchIndex) skipUnwatchedBatch(batch *engine.Batch) bool {
	if !x.mutex.TryLock() {
		return false
	}
	defer x.mutex.Unlock()
	if x.byWakeTime.Len() > 0 {
		return false
	}
	x.latestHeight = batch.Certificate.Header.Height
	return true
}

// dispatchBatches runs the rounds until ctx ends. Before a stream is woken for a batch, it passes that to prepareBatch.
func (x *watchIndex) dispatchBatches(ctx context.Context, prepareBatch func(*engine.Batch)) {
	var earliestRound time.Time
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-x.notify:
		case <-timer.C:
		}
		x.queueMutex.Lock()
		batches := x.batches
		x.batches = nil
		x.queueMutex.Unlock()
		for _, batch := range batches {
			if x.dispatchBatch(batch) {
				prepareBatch(batch)
			}
		}
		if now := time.Now(); !now.Before(earliestRound) {
			earliestRound = now.Add(min(time.Duration(x.wakeStreams(now))*wakeSpacing, maxWakeInterval))
		}
		if dueTime, hasStreams := x.findDueTime(); hasStreams {
			timer.Reset(max(time.Until(dueTime), time.Until(earliestRound)))
		}
	}
}

// dispatchBatch marks the chains of batch for the next round, and reports whether a stream follows any.
func (x *watchIndex) dispatchBatch(batch *engine.Batch) (isWatched bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	height := batch.Certificate.Header.Height
	hasGap := height != x.latestHeight+1
	x.latestHeight = height
	if len(x.subscriptions) == 0 {
		return false
	}
	markChain := func(id protocol.ChainID) {
		for _, subscription := range x.subscriptions[id] {
			subscription.markChain(id, height)
			if isWatched = true; !subscription.isDue {
				subscription.isDue, x.changed = true, append(x.changed, subscription)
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
	return isWatched
}

// wakeStreams runs a round at time now, and returns the number of its streams.
func (x *watchIndex) wakeStreams(now time.Time) (count int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	wakeStream := func(subscription *watchSubscription) {
		subscription.wokenAt, subscription.isDue = now, false
		x.byWakeTime.MoveToBack(subscription.element) // It ignores a canceled one.
		async.SendSignal(subscription.notify)
		count++
	}
	for _, subscription := range x.changed {
		wakeStream(subscription)
	}
	clear(x.changed)
	x.changed = x.changed[:0]
	for x.byWakeTime.Len() > 0 && now.Sub(x.getOldest().wokenAt) >= idleWatchInterval {
		wakeStream(x.getOldest())
	}
	return count
}

func (x *watchIndex) getOldest() *watchSubscription {
	return x.byWakeTime.Front().Value.(*watchSubscription)
}

// findDueTime returns the time from which a round would wake a stream.
func (x *watchIndex) findDueTime() (_ time.Time, hasStreams bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.changed) > 0 || x.byWakeTime.Len() == 0 {
		return time.Now(), len(x.changed) > 0
	}
	return x.getOldest().wokenAt.Add(idleWatchInterval), true
}

func (s *watchSubscription) markChain(id protocol.ChainID, height protocol.BatchHeight) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changed[id], s.height = true, height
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
