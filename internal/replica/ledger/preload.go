package ledger

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// preloader loads chains before their first use, which would otherwise wait for a store
// lookup. It reads one chunk at a time outside the loop. See docs/internals/earlier-versions.md#memory.
type preloader struct {
	config *Config
	pages  *chainStore
	cache  *chainCache
	states *failStop

	// remaining is in the order of the heads in the store, so the latest checkpoints come last.
	remaining []storedHead
}

type storedHead struct {
	id     protocol.ChainID
	height protocol.BatchHeight
}

func compareStoredHeads(left, right storedHead) int {
	if left.height != right.height {
		return cmp.Compare(left.height, right.height)
	}
	return cmp.Compare(left.id, right.id)
}

// PreloadChains starts to load the most recently checkpointed chains, while the cache has room.
// It leaves a head that fails for the chain's first use to report.
// IsReplaying must be false.
func (l *Ledger) PreloadChains() {
	p, manifest := &preloader{config: l.config, pages: l.pages, cache: l.cache, states: l.states}, l.committed.manifest
	l.config.Loop.Offload(func() { p.listHeads(manifest) }, p.loadChunk)
}

// listHeads ignores errors, because Open has decoded the manifest, which is in memory.
func (p *preloader) listHeads(manifest merkle.Map) {
	p.remaining = make([]storedHead, 0, manifest.Count())
	_ = manifest.Iterate(nil, func(key, value []byte) bool {
		entry, _ := decodeManifestEntry(value)
		p.remaining = append(p.remaining, storedHead{protocol.DecodeManifestKey(key), entry.BatchHeight})
		return true
	})
	slices.SortFunc(p.remaining, compareStoredHeads)
}

func (p *preloader) hasRoom() bool {
	return p.states.isActive() && p.cache.measureBytes() < p.config.CacheBytes/100*preloadPercent
}

func (p *preloader) loadChunk() {
	if len(p.remaining) == 0 || !p.hasRoom() {
		return
	}
	start := max(len(p.remaining)-chainsPerPreload, 0)
	var slots []*chainSlot
	for _, head := range p.remaining[start:] {
		if slot := p.cache.findSlot(head.id); !slot.isRegistered {
			slots = append(slots, slot)
		}
	}
	p.remaining = p.remaining[:start]
	p.config.Loop.Offload(func() {
		p.pages.loadSlots(slots, func(int, error) {})
	}, func() {
		for _, slot := range slots {
			if !slot.current.IsZero() && p.hasRoom() {
				p.cache.registerPreloaded(slot)
			}
		}
		p.loadChunk()
	})
}
