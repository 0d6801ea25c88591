package rejoin

import (
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
)

const (
	// maxUnitItems bounds the items of a unit, and so of a request.
	maxUnitItems = 1 << 13
	// These sizes are estimates, which only schedule requests.
	headerBytes, chainBytes, partBytes = 16 << 10, 128, 64 << 10
)

type itemKind uint8

const (
	// itemHeader is the outline of the pivot's manifest, and its savepoint record.
	itemHeader itemKind = iota
	// itemPiece is the piece of the manifest with the item's index, and itemLeaves that piece with only leaves.
	itemPiece
	itemLeaves
	// itemOutcomes is the segments of the outcome log from index up to end. An answer can be a prefix of them.
	itemOutcomes
	// itemChain is the entry of the checkpoint with the item's leaf, and itemPart a part of its unfinished record.
	itemChain
	itemPart
	// itemPage is the root page of a subtree of a map, and itemSubtree all its pages in pre-order.
	itemPage
	itemSubtree
)

// item is something that a source serves whole or not at all, and that a joiner verifies by itself.
type item struct {
	kind       itemKind
	index, end uint64
	leaf       manifest.Leaf
	root       durable.MapRoot
	// estimatedBytes is not sent.
	estimatedBytes int
}

func (i *item) isMapItem() bool { return i.kind == itemPage || i.kind == itemSubtree }

// findChain returns the only chain that needs i, if there is one.
func (i *item) findChain() (chain protocol.ChainID, found bool) {
	if i.isMapItem() {
		return i.root.ID.FindChain()
	}
	return i.leaf.Chain, i.kind == itemChain || i.kind == itemPart
}

func (i *item) String() string {
	switch i.kind {
	case itemHeader:
		return "the savepoint's header"
	case itemPiece, itemLeaves:
		return fmt.Sprintf("piece %d of the manifest", i.index)
	case itemOutcomes:
		return fmt.Sprintf("outcome segments %d to %d", i.index, i.end-1)
	case itemChain:
		return fmt.Sprintf("the snapshot of chain %d", i.leaf.Chain)
	case itemPart:
		return fmt.Sprintf("part %d of the unfinished record of chain %d", i.index, i.leaf.Chain)
	default:
		return fmt.Sprintf("page %s of %s", i.root.Ref.Hash, i.root.ID)
	}
}

func (i *item) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(i.kind))
	switch i.kind {
	case itemPage, itemSubtree:
		return i.root.Ref.AppendTo(i.root.ID.AppendTo(buffer))
	case itemChain, itemPart:
		return codec.AppendUvarint(i.leaf.AppendTo(buffer), i.index)
	default:
		return codec.AppendUvarint(codec.AppendUvarint(buffer, i.index), i.end)
	}
}

func (i *item) Decode(reader *codec.Reader) {
	switch i.kind = itemKind(reader.ReadUint8()); i.kind {
	case itemPage, itemSubtree:
		i.root.ID.Decode(reader)
		i.root.Ref.Decode(reader)
	case itemChain, itemPart:
		var leaf [manifest.LeafBytes]byte
		reader.ReadFixed(leaf[:])
		i.leaf = manifest.DecodeLeaf(leaf[:])
		i.index = uint64(codec.ReadUnsigned[uint32](reader))
	case itemHeader, itemPiece, itemLeaves, itemOutcomes:
		i.index = reader.ReadUvarint()
		i.end = reader.ReadUvarint()
	default:
		reader.Failf("unknown item kind %d", i.kind)
	}
}

// unitID names a unit in announcements. Joiners with one pivot form the same units, so they compute the same IDs.
type unitID uint64

// unit is the items of one request, which are all of one kind, or all of maps.
type unit struct {
	items          []item
	id             unitID
	encodedItems   []byte
	estimatedBytes int
	// isLocal makes the joiner look for the items on its own disk first.
	isLocal bool

	// failedSources lack the items or served them wrongly.
	failedSources []*source
	isQueued      bool
	// isAnswered is set once one response has been taken. What that lacks becomes another unit.
	isAnswered bool
	// awaitedSources have a request for the unit that has not expired.
	awaitedSources []*source
}

func newUnit(items ...item) *unit {
	u := &unit{items: items, encodedItems: codec.AppendList(nil, items)}
	hash := merkle.ComputeHash(u.encodedItems)
	u.id = unitID(binary.BigEndian.Uint64(hash[:]))
	for index := range items {
		u.estimatedBytes += items[index].estimatedBytes
	}
	return u
}

// isUrgent reports whether u can reveal further items.
func (u *unit) isUrgent() bool {
	return u.items[0].kind != itemSubtree && u.items[0].kind != itemOutcomes
}

// groupItems divides items, in order, into units of at least unitBytes, except for the last.
func groupItems(items []item, unitBytes int) (units []*unit) {
	for len(items) > 0 {
		count, totalBytes := 0, 0
		for count < min(len(items), maxUnitItems) && totalBytes < unitBytes {
			totalBytes += items[count].estimatedBytes
			count++
		}
		units = append(units, newUnit(items[:count:count]...))
		items = items[count:]
	}
	return units
}
