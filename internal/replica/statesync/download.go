package statesync

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrNoSource reports data that no reachable peer serves correctly.
var ErrNoSource = errors.New("no peer has a valid copy")

// download fetches a set of items and everything below them, in rounds. Each
// round requests the chunks that the planner derives from the previous one.
type download struct {
	service *Service
	planner planner
	// pivot is nil for the repair of one chain or of the manifest.
	pivot         *protocol.Header
	repairLease   leaseRequest
	refusal       RefusalRule
	isPreliminary bool
	// filterRoots, if set, replaces the items that the next round discovers. It runs outside the loop.
	filterRoots func([]item) ([]item, error)
	sources     []*source
	done        func(error)
	isStopped   bool

	queue []*chunk
	// unfinishedCount counts the chunks of the round that are queued, requested or being stored.
	unfinishedCount int
	isAwaitingSlot  bool
	// stallStart is the send time of the first request that expired since the last valid answer.
	stallStart time.Time
	// syncTime is when the download started, or last began to make its items durable.
	syncTime   time.Time
	discovered [][]item
	refused    []protocol.ChainID
	// fetchedBytes is the part of Progress.DoneBytes that peers have served.
	fetchedBytes uint64
}

type chunk struct {
	items []item
	// failedSources lack the items or served them wrongly.
	failedSources []*source
	isAnswered    bool
}

func (s *Service) newDownload(pivot *protocol.Header, sources []protocol.PublicKey) *download {
	d := &download{service: s, pivot: pivot, syncTime: s.config.Loop.Now(), planner: planner{
		store: s.config.Store, flow: s.config.Budget.flow, chunkBytes: min(s.config.Options.ChunkBytes, maxResponseBytes),
	}}
	for _, key := range sources {
		d.AddSource(key)
	}
	return d
}

func (d *download) isActive() bool { return !d.isStopped && !d.service.closed }

// fetchItems stores the items that listItems, which runs outside the loop,
// returns, with all their descendants. Chains that no source serves end up in
// d.refused. After an error the download is unusable.
func (d *download) fetchItems(listItems func() ([]item, error), done func(error)) {
	d.done = done
	var chunks []*chunk
	var err error
	d.service.config.Loop.Offload(func() {
		var needed []item
		if needed, err = listItems(); err == nil {
			chunks = d.planner.planRound(needed)
		}
	}, func() {
		if err != nil || len(chunks) == 0 {
			d.finishFetch(err)
			return
		}
		d.queue, d.unfinishedCount = chunks, len(chunks)
		d.requestChunks()
	})
}

func (d *download) finishFetch(err error) {
	if d.isActive() {
		d.isStopped = err != nil
		d.done(err)
	}
}

// retryItems queues items for the sources that have not failed, or abandons them if there are none.
func (d *download) retryItems(items []item, failedSources []*source) {
	switch {
	case len(items) == 0:
	case !d.areSourcesExhausted(failedSources):
		d.queue = slices.Insert(d.queue, 0, &chunk{items: items, failedSources: failedSources})
		d.unfinishedCount++
	case d.isPivotExpired():
		d.finishFetch(fmt.Errorf("%w: most sources have dropped the pivot", ErrNoSource))
	case items[0].kind == itemManifestPage || !d.refusal.AllowsRefusal(len(d.sources)):
		d.finishFetch(fmt.Errorf("%w: %s", ErrNoSource, &items[0]))
	default:
		for index := range items {
			d.refused = append(d.refused, items[index].chain)
		}
	}
}

func (d *download) finishChunk() {
	if d.unfinishedCount--; d.unfinishedCount > 0 || !d.isActive() {
		d.requestChunks()
		return
	}
	if d.filterRoots != nil {
		// What remains is either independent of the pivot's age, or short. The next partition fills its pauses.
		d.service.slot.releaseSlot()
	}
	discovered, filterRoots := d.discovered, d.filterRoots
	d.discovered, d.filterRoots = nil, nil
	d.fetchItems(func() ([]item, error) {
		needed := slices.Concat(discovered...)
		if filterRoots != nil {
			return filterRoots(needed)
		}
		return needed, nil
	}, d.done)
}
