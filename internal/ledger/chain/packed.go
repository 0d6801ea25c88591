package chain

import (
	"cmp"
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Packed is an immutable version of a chain in the form that a ledger keeps in
// memory. The garbage collector pays for each pointer, and a small chain with an
// empty outbox has only one. The encoding is never stored or sent. The zero Packed
// is no version. See docs/internals/architecture.md#memory.
type Packed struct {
	// The outbox is separate, so that an ack does not copy the state.
	state, outbox []byte
	// large replaces both if the chain has more than maxPackedBytes in memory.
	large *Chain

	outboxCount   uint64
	residentBytes int
	hasColdPages  bool
}

// IsZero reports whether p is no version.
func (p *Packed) IsZero() bool { return p.residentBytes == 0 }

// HasColdPages reports whether p keeps any page of its cold channels in memory.
func (p *Packed) HasColdPages() bool { return p.hasColdPages }

// OutboxCount is Chain.OutboxCount, without unpacking.
func (p *Packed) OutboxCount() uint64 { return p.outboxCount }

// ResidentBytes estimates the memory that p keeps reachable.
func (p *Packed) ResidentBytes() int { return p.residentBytes }

// Pack returns c in packed form. The result does not refer to c.
func (c *Chain) Pack() (p Packed) {
	if !c.isPackable() {
		return c.packLarge()
	}
	p.packState(c)
	p.packOutbox(c)
	return p
}

func (c *Chain) packLarge() Packed {
	return Packed{large: new(*c), outboxCount: c.OutboxCount(), residentBytes: c.ResidentBytes(), hasColdPages: c.hasColdPages()}
}

func (c *Chain) hasColdPages() bool { return c.roots[MapColdChannels].ResidentBytes() > 0 }

// packState makes p a packed version with the state of c. packOutbox completes it.
func (p *Packed) packState(c *Chain) {
	var buffer [typicalShapeBytes]byte
	scalars := codec.AppendUvarint(codec.AppendUvarint(append(buffer[:shapeSizeBytes], c.blockHash[:]...), c.id), c.height)
	scalars = c.state.appendTo(codec.AppendUvarint(scalars, c.batchHeight))
	p.state, p.large, p.hasColdPages = packRoots(scalars, c.listStateRoots()), nil, c.hasColdPages()
}

func (p *Packed) packOutbox(c *Chain) {
	if p.outbox, p.outboxCount = nil, c.OutboxCount(); p.outboxCount > 0 {
		var buffer [shapeSizeBytes + 2*merkle.MaxRefSize]byte
		p.outbox = packRoots(buffer[:shapeSizeBytes], []*merkle.EmbeddedRoot{&c.roots[MapOutbox]})
	}
	p.residentBytes = len(p.state) + len(p.outbox)
}

func (c *Chain) isPackable() bool { return c.ResidentBytes() <= maxPackedBytes }

// listStateRoots returns every root but that of the outbox. Those that each block reads come first.
func (c *Chain) listStateRoots() []*merkle.EmbeddedRoot {
	return []*merkle.EmbeddedRoot{
		&c.recentOutcomes, &c.roots[MapRecentChannels], &c.roots[MapOutcomes], &c.roots[MapColdChannels], &c.roots[MapRecords],
	}
}

// packRoots appends roots to shape, whose first shapeSizeBytes it overwrites with the
// resulting size. It returns a new slice with that shape and then the leaf pages.
func packRoots(shape []byte, roots []*merkle.EmbeddedRoot) []byte {
	leaves := make([][]byte, 0, typicalPackedPages)
	for _, root := range roots {
		shape, leaves = root.Flatten(shape, leaves)
	}
	binary.LittleEndian.PutUint32(shape, uint32(len(shape)))
	// With slices.Concat, shape would escape to the heap.
	size := len(shape)
	for _, leaf := range leaves {
		size += len(leaf)
	}
	packed := append(make([]byte, 0, size), shape...)
	for _, leaf := range leaves {
		packed = append(packed, leaf...)
	}
	return packed
}

// splitPacked returns the parts of a result of packRoots.
func splitPacked(packed []byte) (shape, leaves []byte) {
	shapeEnd := binary.LittleEndian.Uint32(packed)
	return packed[shapeSizeBytes:shapeEnd], packed[shapeEnd:]
}

// unpackRoots reads what packRoots appended to the shape. The roots alias leaves.
func unpackRoots(shape *codec.Reader, leaves []byte, roots []*merkle.EmbeddedRoot, arena *merkle.Arena) {
	leafReader := codec.NewReader(leaves)
	for _, root := range roots {
		root.Unflatten(shape, leafReader, arena)
	}
	if err := cmp.Or(shape.Finish(), leafReader.Finish()); err != nil {
		panic(err) // Only packRoots creates the input.
	}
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
	unpackRoots(reader, leaves, c.listStateRoots(), arena)
	p.unpackOutbox(c, arena)
}

func (p *Packed) unpackOutbox(c *Chain, arena *merkle.Arena) {
	if p.outbox == nil {
		c.roots[MapOutbox] = merkle.EmbeddedRoot{}
		return
	}
	shape, leaves := splitPacked(p.outbox)
	unpackRoots(codec.NewReader(shape), leaves, []*merkle.EmbeddedRoot{&c.roots[MapOutbox]}, arena)
}

// Prefetch starts to load what Draft.Load reads from p, or only what Draft.LoadOutbox does.
func (p *Packed) Prefetch(isOutboxOnly bool) {
	cpucache.PrefetchBytes(p.outbox)
	switch {
	case p.large != nil:
		cpucache.PrefetchValue(p.large)
	case !isOutboxOnly:
		cpucache.PrefetchBytes(p.state)
	}
}
