package ledger

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// VerifiedHeads passes the heads that a restore has verified to Open, which then need not
// read and hash them again. It is safe for concurrent use. See docs/internals/bootstrap.md#late-pivot.
type VerifiedHeads struct {
	maxBytes int

	mutex      sync.Mutex
	heads      []verifiedHead
	totalBytes int
}

type verifiedHead struct {
	id         protocol.ChainID
	checkpoint checkpoint
}

// NewVerifiedHeads returns an empty set that takes up to three quarters of the cache of a ledger with options.
func NewVerifiedHeads(options *Options) *VerifiedHeads {
	return &VerifiedHeads{maxBytes: options.CacheBytes / 4 * 3}
}

// AddHead copies head, unless v is full. The store must have it before Open.
func (v *VerifiedHeads) AddHead(head *chain.Head) {
	v.mutex.Lock()
	isFull := v.totalBytes >= v.maxBytes
	v.mutex.Unlock()
	if isFull {
		return
	}
	version, err := head.Restore()
	if err != nil {
		return // Loading the head from the store refuses its chain.
	}
	added := verifiedHead{head.Block.Chain, newCheckpoint(head.GetEntry(), &head.Block, version)}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.heads, v.totalBytes = append(v.heads, added), v.totalBytes+version.ResidentBytes()+slotOverheadBytes
}

// Clear empties v.
func (v *VerifiedHeads) Clear() { v.takeHeads() }

func (v *VerifiedHeads) takeHeads() []verifiedHead {
	if v == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	heads := v.heads
	v.heads, v.totalBytes = nil, 0
	return heads
}

// loadVerifiedHeads loads each chain of Config.Heads that has no slot, if the manifest names that checkpoint.
func (l *Ledger) loadVerifiedHeads() {
	for _, head := range l.config.Heads.takeHeads() {
		slot := l.cache.findSlot(head.id)
		if slot.isRegistered || slot.stored.getEntry() != head.checkpoint.entry {
			continue
		}
		slot.setLoaded(head.checkpoint)
		l.cache.registerSlot(slot)
	}
}
