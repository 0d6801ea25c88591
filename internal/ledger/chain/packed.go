package chain

import (
	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Packed is an immutable version of a chain in the form that a ledger keeps in
// memory. The garbage collector pays for each object, and a small chain with an
// empty outbox is only one. The encoding is never stored or sent. The zero Packed
// is no version. See docs/internals/earlier-versions.md#memory.
type Packed struct {
	// state is what a block rewrites: the scalars, the shapes of all maps but the outbox,
	// and the pages of listVolatileRoots.
	state []byte
	// stablePages are the pages of listStableRoots.
	stablePages []byte
	// outbox is separate, so that an ack does not copy the state.
	outbox []byte
	// large replaces all three if the chain has more than maxPackedBytes in memory.
	large *Chain

	outboxCount   uint64
	residentBytes int
	hasColdPages  bool
}

// IsZero reports whether p is no version.
func (p *Packed) IsZero() bool { return p.residentBytes == 0 }

// ResidentBytes estimates the memory that p keeps reachable.
func (p *Packed) ResidentBytes() int { return p.residentBytes }

// Pack returns c in packed form. The result does not refer to c.
func (c *Chain) Pack() Packed {
	if !c.isPackable() {
		return Packed{large: new(*c), outboxCount: c.OutboxCount(), residentBytes: c.ResidentBytes(), hasColdPages: c.hasColdPages()}
	}
	scratch := workspacePool.Get().(*workspace)
	defer workspacePool.Put(scratch)
	flat := &scratch.flat
	flat.flattenState(c)
	stableBytes := countBytes(flat.stablePages)
	buffer := flat.appendTo(appendPages(make([]byte, 0, stableBytes+flat.countBytes()), flat.stablePages))
	p := Packed{stablePages: buffer[:stableBytes], state: buffer[stableBytes:], residentBytes: len(buffer), hasColdPages: c.hasColdPages()}
	p.packOutbox(c, &flat.flatRoots)
	return p
}

func (p *Packed) packOutbox(c *Chain, flat *flatRoots) {
	p.residentBytes -= len(p.outbox)
	if p.outbox, p.outboxCount = nil, c.OutboxCount(); p.outboxCount > 0 {
		p.outbox = flat.packRoots(&c.roots[MapOutbox])
	}
	p.residentBytes += len(p.outbox)
}

func (c *Chain) hasColdPages() bool { return c.roots[MapColdChannels].ResidentBytes() > 0 }

func (c *Chain) isPackable() bool { return c.ResidentBytes() <= maxPackedBytes }

// clonePages gives c its own copy of all pages that it has in memory.
func (c *Chain) clonePages() {
	c.recentOutcomes.ClonePages()
	for kind := range c.roots {
		c.roots[kind].ClonePages()
	}
}

// listVolatileRoots returns the maps that most blocks change.
func (c *Chain) listVolatileRoots() []*merkle.EmbeddedRoot {
	return []*merkle.EmbeddedRoot{&c.recentOutcomes, &c.roots[MapRecentChannels]}
}

// listStableRoots returns the maps that a payment neither reads nor changes, with rare exceptions.
func (c *Chain) listStableRoots() []*merkle.EmbeddedRoot {
	return []*merkle.EmbeddedRoot{&c.roots[MapOutcomes], &c.roots[MapColdChannels], &c.roots[MapRecords]}
}

// Unpack returns the version p, which must not be zero. The result reads stored pages from source.
func (p *Packed) Unpack(source PageSource) *Chain {
	c := new(Chain)
	p.unpackInto(c, source, nil)
	return c
}

func (p *Packed) unpackInto(c *Chain, source PageSource, arena *merkle.Arena) {
	if p.large != nil {
		*c = *p.large
		c.source = source
		return
	}
	shape, leaves := splitPacked(p.state)
	reader := codec.NewReader(shape)
	reader.ReadFixed(c.blockHash[:])
	c.id = protocol.ChainID(reader.ReadUvarint())
	c.height = protocol.BlockHeight(reader.ReadUvarint())
	c.batchHeight = protocol.BatchHeight(reader.ReadUvarint())
	c.state.decode(reader)
	c.source = source
	shape = unflattenRoots(shape[reader.Offset():], leaves, c.listVolatileRoots(), arena)
	unflattenRoots(shape, p.stablePages, c.listStableRoots(), arena)
	p.unpackOutbox(c, arena)
}

func (p *Packed) unpackOutbox(c *Chain, arena *merkle.Arena) {
	if p.outbox == nil {
		c.roots[MapOutbox] = merkle.EmbeddedRoot{}
		return
	}
	shape, leaves := splitPacked(p.outbox)
	unflattenRoots(shape, leaves, []*merkle.EmbeddedRoot{&c.roots[MapOutbox]}, arena)
}

// Prefetch starts to load what a change of the given scope reads from p.
func (p *Packed) Prefetch(scope Scope) {
	if p.large != nil {
		cpucache.PrefetchValue(p.large)
	}
	cpucache.PrefetchBytes(p.outbox)
	if scope >= ScopeBlock {
		cpucache.PrefetchBytes(p.state)
	}
	if scope >= ScopeCheckpoint {
		cpucache.PrefetchBytes(p.stablePages)
	}
}
