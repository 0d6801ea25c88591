package worker

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// headLocation orders heads as the store does.
type headLocation struct {
	height protocol.BatchHeight
	id     protocol.ChainID
}

// preloadChains fills half the cache with the most recently checkpointed chains.
// Replay would read most of them anyway, each with a random lookup in the store.
// A chain that fails to load here is refused when it is first used.
func (l *Ledger) preloadChains(heads []headLocation) {
	// The manifest lists chains by ID, and the sort keeps that order within a batch.
	slices.SortStableFunc(heads, func(a, b headLocation) int { return cmp.Compare(a.height, b.height) })
	for len(heads) > 0 && l.getCacheBytes() < l.config.CacheBytes/2 {
		start := max(0, len(heads)-headsPerTask*preloadTaskCount)
		step := heads[start:]
		workers := make([]*worker, len(step))
		l.config.Loop.RunParallel((len(step)+headsPerTask-1)/headsPerTask, func(task int) {
			end := min((task+1)*headsPerTask, len(step))
			l.loadHeads(step[task*headsPerTask:end], workers[task*headsPerTask:end])
		})
		for _, w := range workers {
			if w != nil {
				l.registerWorker(w)
			}
		}
		heads = heads[:start]
	}
}

// loadHeads sets each element of workers whose head verifies. Parallel tasks call it.
func (l *Ledger) loadHeads(heads []headLocation, workers []*worker) {
	// An unusable store leaves the workers nil, and fails again when a chain is used.
	_ = l.config.Store.UseCursor(func(readKey storage.Cursor) {
		var key storage.Key
		for i, head := range heads {
			w := l.findWorker(head.id)
			if w.isRegistered {
				continue
			}
			key = l.config.Store.LocateHead(head.id, head.height)
			data, err := readKey(key[:])
			if err == nil {
				w.stored, err = l.restoreCheckpoint(w.id, w.stored.entry, data)
			}
			if err == nil {
				w.current, w.latest, workers[i] = w.stored.version, w.stored, w
			}
		}
	})
}
