package ledger

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
)

// VerifiedHeads passes the heads that a restore has verified to Open, which then need not
// read and hash them again. It is safe for concurrent use. See docs/internals/earlier-versions.md#rejoin.
type VerifiedHeads struct {
	maxBytes int

	mutex sync.Mutex
	slab  slotSlab
	// slots are loaded and not registered.
	slots      []*chainSlot
	totalBytes int
}

// NewVerifiedHeads returns an empty set that takes up to three quarters of the cache of a ledger with options.
func NewVerifiedHeads(options *Options) *VerifiedHeads {
	return &VerifiedHeads{maxBytes: options.CacheBytes / 4 * 3}
}

// AddHead copies head, unless v is full. The store must have it before Open.
func (v *VerifiedHeads) AddHead(head *chain.Head) {
	slot := v.allocateSlot()
	if slot == nil {
		return
	}
	version, err := head.Restore()
	if err != nil {
		return // Loading the head from the store refuses its chain.
	}
	slot.id = head.Block.Chain
	slot.setLoaded(newCheckpoint(head.GetEntry(), &head.Block, version))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.slots, v.totalBytes = append(v.slots, slot), v.totalBytes+version.ResidentBytes()+slotOverheadBytes
}

// allocateSlot returns nil if v is full.
func (v *VerifiedHeads) allocateSlot() *chainSlot {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.totalBytes >= v.maxBytes {
		return nil
	}
	return v.slab.allocateSlot()
}

// Clear empties v.
func (v *VerifiedHeads) Clear() { v.takeSlots() }

func (v *VerifiedHeads) takeSlots() []*chainSlot {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	slots := v.slots
	v.slab, v.slots, v.totalBytes = slotSlab{}, nil, 0
	return slots
}

// loadVerifiedHeads loads each chain of Config.Heads that has no slot, if the manifest names that checkpoint.
func (l *Ledger) loadVerifiedHeads() {
	l.committed.peekLock.beginWrite()
	defer l.committed.peekLock.endWrite()
	for _, slot := range l.config.Heads.takeSlots() {
		if entry, _, _ := l.committed.findEntry(slot.id); entry == slot.stored.entry && l.cache.slots.findSlot(slot.id) == nil {
			l.cache.insertSlot(slot)
		}
	}
}
