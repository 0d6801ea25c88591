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
	// allocator is nil or points to pooled.
	allocator *merkle.Allocator
	pooled    merkle.Allocator
}

// NewDraft returns a Draft that starts at version c.
func NewDraft(c *Chain) *Draft { return &Draft{chain: *c} }

// UsePool makes the next versions of d take their memory from pool, and mark it with generation.
func (d *Draft) UsePool(pool *merkle.Pool, generation merkle.Generation) {
	d.pooled.Pool, d.pooled.Generation, d.allocator = pool, generation, &d.pooled
}

// Load makes d the version p, which must not be zero.
func (d *Draft) Load(p *Packed, source PageSource) {
	d.startVersion(p)
	p.unpackInto(&d.chain, source, d.allocator)
	d.loadedHeight = d.chain.height
}

// LoadOutbox is Load for a caller that only calls ApplyAcks and Pack. It usually reads less of p.
func (d *Draft) LoadOutbox(p *Packed, id protocol.ChainID, source PageSource) {
	if p.large == nil {
		d.startVersion(p)
		p.unpackOutbox(&d.chain, d.allocator)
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
	d.pooled.Allocated, d.pooled.Replaced = resetSlice(d.pooled.Allocated), resetSlice(d.pooled.Replaced)
}

// Pack returns the present version of d.
func (d *Draft) Pack() Packed {
	c := &d.chain
	if !d.isOutboxOnly && !c.isPackable() {
		return c.packLarge() // It may refer to the bytes of d.loaded, so those are not replaced.
	}
	p, previous := d.loaded, &d.loaded
	d.pooled.Replaced = resetSlice(d.pooled.Replaced)
	if p.state.data == nil || c.height != d.loadedHeight {
		p.packState(c, d.allocator)
		d.recordReplaced(previous.state)
	}
	p.packOutbox(c, d.allocator)
	d.recordReplaced(previous.outbox)
	if d.allocator != nil {
		d.pooled.Pool.FreeAllocations(d.pooled.Allocated, 0) // p has copies of all pages.
	}
	return p
}

func (d *Draft) recordReplaced(part packedPart) {
	if part.generation != 0 {
		d.pooled.Replaced = append(d.pooled.Replaced, merkle.DescribeBytes(part.data, part.generation))
	}
}

// ListReplaced returns pooled memory that the result of Pack no longer refers to. The caller may
// free each allocation once nothing else refers to a version that has it. The list is valid until Load.
func (d *Draft) ListReplaced() []merkle.Allocation { return d.pooled.Replaced }

// attachExecutor makes e modify d.
func (d *Draft) attachExecutor(e *executor) {
	e.previous, e.channels, e.allocator, e.channelMap = &d.chain, &d.channels, d.allocator, d.chain.openMap(MapRecentChannels)
}

func (d *Draft) acquireExecutor(context *Context) *executor {
	e := executorPool.Get().(*executor)
	d.attachExecutor(e)
	e.startBlock(context)
	return e
}

// Chain returns the present version of d, which is valid until d changes.
func (d *Draft) Chain() *Chain { return &d.chain }
