package chain

import (
	"cmp"
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Packed is an immutable version of a chain in the form that a ledger keeps in
// memory. The garbage collector pays for each pointer, and a small chain with an
// empty outbox has only one. The encoding is never stored or sent. The zero Packed
// is no version. See journal/garbage-collection.md.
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
func (c *Chain) Pack() Packed { return c.packWithState(nil) }

// packWithState reuses state, the packed state of c, unless it is nil.
func (c *Chain) packWithState(state []byte) Packed {
	p := Packed{outboxCount: c.OutboxCount(), hasColdPages: c.roots[MapColdChannels].ResidentBytes() > 0}
	if !c.isPackable() {
		p.large, p.residentBytes = new(*c), c.ResidentBytes()
		return p
	}
	var buffer [typicalShapeBytes]byte
	if p.state = state; state == nil {
		scalars := codec.AppendUvarint(codec.AppendUvarint(append(buffer[:shapeSizeBytes], c.blockHash[:]...), c.id), c.height)
		scalars = c.state.appendTo(codec.AppendUvarint(scalars, c.batchHeight))
		p.state = packRoots(scalars, c.listStateRoots())
	}
	if p.outboxCount > 0 {
		p.outbox = packRoots(buffer[:shapeSizeBytes], []*merkle.EmbeddedRoot{&c.roots[MapOutbox]})
	}
	p.residentBytes = len(p.state) + len(p.outbox)
	return p
}

// packDetached is packWithState for a chain whose root pages are in memory that will be reused.
func (c *Chain) packDetached(state []byte) Packed {
	if !c.isPackable() { // Otherwise packing copies the pages.
		for _, root := range c.listStateRoots() {
			root.ClonePage()
		}
		c.roots[MapOutbox].ClonePage()
	}
	return c.packWithState(state)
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
func unpackRoots(shape *codec.Reader, leaves []byte, roots []*merkle.EmbeddedRoot) {
	leafReader := codec.NewReader(leaves)
	for _, root := range roots {
		root.Unflatten(shape, leafReader)
	}
	if err := cmp.Or(shape.Finish(), leafReader.Finish()); err != nil {
		panic(err) // Only packRoots creates the input.
	}
}

// Unpack returns the version p, which must not be zero. The result reads stored pages from source.
func (p *Packed) Unpack(source PageSource) *Chain {
	c := new(Chain)
	p.unpackInto(c, source)
	return c
}

func (p *Packed) unpackInto(c *Chain, source PageSource) {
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
	unpackRoots(reader, leaves, c.listStateRoots())
	if c.source, c.roots[MapOutbox] = source, (merkle.EmbeddedRoot{}); p.outbox != nil {
		shape, leaves = splitPacked(p.outbox)
		unpackRoots(codec.NewReader(shape), leaves, []*merkle.EmbeddedRoot{&c.roots[MapOutbox]})
	}
}

// Prefetch reads one byte of each cache line that executing the chain reads first.
// In a loop over many chains, the processor overlaps the cache misses. The result
// only keeps the compiler from removing the reads. See journal/chain-execution.md.
//
//go:noinline
func (p *Packed) Prefetch() (sum byte) {
	const cacheLineBytes, maxPrefetchBytes = 64, 512
	for _, data := range [...][]byte{p.state, p.outbox} {
		for offset := 0; offset < min(len(data), maxPrefetchBytes); offset += cacheLineBytes {
			sum += data[offset]
		}
	}
	return sum
}

// Draft is a modifiable chain. A node applies a batch to many chains through one
// Draft, and so allocates no intermediate versions. After an error, only Load is valid.
type Draft struct {
	chain Chain
	// loadedState is the packed state of chain while it is at loadedHeight.
	loadedState  []byte
	loadedHeight protocol.BlockHeight
	// pageBuffer holds the new root pages of a small chain, until Pack copies them.
	pageBuffer []byte
}

// NewDraft returns a Draft that starts at version c.
func NewDraft(c *Chain) *Draft { return &Draft{chain: *c} }

// Load makes d the version p, which must not be zero.
func (d *Draft) Load(p *Packed, source PageSource) {
	p.unpackInto(&d.chain, source)
	d.loadedState, d.loadedHeight, d.pageBuffer = p.state, d.chain.height, d.pageBuffer[:0]
}

// Pack returns the present version of d.
func (d *Draft) Pack() Packed {
	switch {
	case d.loadedState == nil:
		return d.chain.Pack()
	case d.chain.height != d.loadedHeight:
		return d.chain.packDetached(nil)
	}
	return d.chain.packDetached(d.loadedState)
}

// attachExecutor makes e modify d.
func (d *Draft) attachExecutor(e *executor) {
	e.previous, e.channelMap = &d.chain, d.chain.openMap(MapRecentChannels)
	if d.loadedState != nil {
		e.pageBuffer = &d.pageBuffer
	}
}

func (d *Draft) acquireExecutor(context *Context) *executor {
	e := executorPool.Get().(*executor)
	d.attachExecutor(e)
	e.startBlock(context)
	return e
}

// Chain returns the present version of d, which is valid until d changes.
func (d *Draft) Chain() *Chain { return &d.chain }
