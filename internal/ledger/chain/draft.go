package chain

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Draft is a modifiable chain. It never modifies the version that it starts from, and
// makes no intermediate ones. After an error or Pack, only the Load methods are valid.
type Draft struct {
	chain Chain
	// channels is empty except between a Prefetch and the end of the next block.
	channels channelSet

	loaded       Packed
	loadedHeight protocol.BlockHeight
	// isOutboxOnly reports that chain has only its ID and outbox.
	isOutboxOnly bool
	// arena holds the new pages of a small chain until Pack copies them.
	arena *merkle.Arena
}

// NewDraft returns a Draft that starts at version c.
func NewDraft(c *Chain) *Draft { return &Draft{chain: *c} }

// Load makes d the version p, which must not be zero.
func (d *Draft) Load(p *Packed, source PageSource) {
	d.startVersion(p)
	p.unpackInto(&d.chain, source, d.getArena())
	d.loadedHeight = d.chain.height
}

// LoadOutbox is Load for a caller that only calls ApplyAcks and Pack. It usually reads less of p.
func (d *Draft) LoadOutbox(p *Packed, id protocol.ChainID, source PageSource) {
	if p.large == nil {
		d.startVersion(p)
		p.unpackOutbox(&d.chain, d.getArena())
		// Acks can only shrink a single page, so the chain stays small enough to pack.
		if d.isOutboxOnly = !d.chain.roots[MapOutbox].HasBranch(); d.isOutboxOnly {
			d.chain.id, d.loadedHeight = id, d.chain.height
			return
		}
	}
	d.Load(p, source)
}

func (d *Draft) startVersion(p *Packed) {
	d.channels.reset()
	d.loaded, d.isOutboxOnly = *p, false
	if d.arena == nil {
		d.arena = new(merkle.Arena)
	}
	d.arena.Reset()
}

// getArena returns nil unless d was loaded from a small chain.
func (d *Draft) getArena() *merkle.Arena {
	if d.loaded.state == nil {
		return nil
	}
	return d.arena
}

// Pack returns the present version of d.
func (d *Draft) Pack() Packed {
	c := &d.chain
	if !d.isOutboxOnly && !c.isPackable() {
		if d.getArena() != nil {
			d.arena = nil // The chain has become large, and keeps its pages there.
		}
		return c.packLarge()
	}
	p := d.loaded
	if p.state == nil || c.height != d.loadedHeight {
		p.packState(c)
	}
	p.packOutbox(c)
	return p
}

// attachExecutor makes e modify d.
func (d *Draft) attachExecutor(e *executor) {
	e.previous, e.channels, e.arena, e.channelMap = &d.chain, &d.channels, d.getArena(), d.chain.openMap(MapRecentChannels)
}

func (d *Draft) acquireExecutor(context *Context) *executor {
	e := executorPool.Get().(*executor)
	d.attachExecutor(e)
	e.startBlock(context)
	return e
}

// Chain returns the present version of d, which is valid until d changes.
func (d *Draft) Chain() *Chain { return &d.chain }
