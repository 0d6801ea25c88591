package chain

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// MapKind names one of a chain's authenticated maps. The values appear in store
// keys and peer messages.
type MapKind uint8

const (
	// MapRecentChannels maps a peer's chain ID to the fields of its Channel that
	// have changed since a checkpoint last moved it. The other fields are zero.
	MapRecentChannels MapKind = iota
	// MapColdChannels maps a peer's chain ID to its Channel as of that move.
	MapColdChannels
	// MapOutcomes maps an operation ID to its Outcome.
	MapOutcomes
	// MapRecords maps the hash of a record's name to the record.
	MapRecords
	// MapOutbox maps recipient and sequence to a protocol.OutboxEntry. It is not
	// part of the state hash. Its version at a checkpoint is the unfinished record.
	MapOutbox

	// MapKindCount is the number of map kinds.
	MapKindCount = iota
)

// The page sizes trade hashing per block against store keys per checkpoint.
var mapLayouts = [MapKindCount]merkle.Layout{
	MapRecentChannels: {KeySize: 8, PageBytes: 2 << 10, LeafForm: merkle.PatchedLeaves, MinValueBytes: minChannelBytes},
	MapColdChannels:   {KeySize: 8, PageBytes: coldPageBytes, LeafForm: merkle.CompressedLeaves},
	MapOutcomes:       {KeySize: 16, PageBytes: 8 << 10},
	MapRecords:        {KeySize: merkle.HashSize, PageBytes: 32 << 10},
	MapOutbox:         protocol.OutboxLayout,
}

// Layout returns the layout of the map. k must be less than MapKindCount.
func (k MapKind) Layout() merkle.Layout { return mapLayouts[k] }

// String returns the name of the map.
func (k MapKind) String() string {
	if k >= MapKindCount {
		return fmt.Sprintf("MapKind(%d)", uint8(k))
	}
	return [MapKindCount]string{"recent channels", "cold channels", "outcomes", "records", "outbox"}[k]
}

// hasInlineRoot reports whether the map's root page is stored in the head.
// The other maps are large and change rarely, so a checkpoint should not rewrite them.
func (k MapKind) hasInlineRoot() bool { return k != MapRecords && k != MapColdChannels }

// PageSource supplies the stored pages of chains.
type PageSource interface {
	// ReadPage returns the data of a page that Export added, after checking it against
	// ref.Hash. It may append the data to buffer, which is empty or nil. The chain
	// may retain the data, so the source must never modify it afterwards.
	ReadPage(id protocol.ChainID, kind MapKind, ref merkle.Ref, buffer []byte) ([]byte, error)
}

// Each of these types is a chain as the merkle.PageSource of one of its maps. A
// pointer conversion, unlike an adapter, allocates nothing.
type (
	recentChannelsSource Chain
	coldChannelsSource   Chain
	outcomesSource       Chain
	recordsSource        Chain
	outboxSource         Chain
)

func (s *recentChannelsSource) ReadPage(ref merkle.Ref) ([]byte, error) {
	return s.source.ReadPage(s.id, MapRecentChannels, ref, nil)
}
func (s *coldChannelsSource) ReadPage(ref merkle.Ref) ([]byte, error) {
	return s.source.ReadPage(s.id, MapColdChannels, ref, nil)
}
func (s *outcomesSource) ReadPage(ref merkle.Ref) ([]byte, error) {
	return s.source.ReadPage(s.id, MapOutcomes, ref, nil)
}
func (s *recordsSource) ReadPage(ref merkle.Ref) ([]byte, error) {
	return s.source.ReadPage(s.id, MapRecords, ref, nil)
}
func (s *outboxSource) ReadPage(ref merkle.Ref) ([]byte, error) {
	return s.source.ReadPage(s.id, MapOutbox, ref, nil)
}

// openMap returns one of the maps of c. It refers to c.
func (c *Chain) openMap(kind MapKind) merkle.Map {
	return c.roots[kind].Open(mapLayouts[kind], c.getSource(kind))
}

func (c *Chain) getSource(kind MapKind) merkle.PageSource {
	switch kind {
	case MapRecentChannels:
		return (*recentChannelsSource)(c)
	case MapColdChannels:
		return (*coldChannelsSource)(c)
	case MapOutcomes:
		return (*outcomesSource)(c)
	case MapRecords:
		return (*recordsSource)(c)
	default:
		return (*outboxSource)(c)
	}
}

func encodeChannelKey(peer protocol.ChainID) (key [8]byte) {
	binary.BigEndian.PutUint64(key[:], uint64(peer))
	return key
}

// wrapMapError adds the chain, height and map to err, which may be nil.
func (c *Chain) wrapMapError(kind MapKind, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s of chain %d at height %d: %w", kind, c.id, c.height, err)
}

// iterateMap is merkle.Map.IterateRange with a visit function that can fail.
func (c *Chain) iterateMap(kind MapKind, first, last []byte, visit func(key, value []byte) (bool, error)) error {
	var visitErr error
	err := c.openMap(kind).IterateRange(first, last, func(key, value []byte) (shouldContinue bool) {
		shouldContinue, visitErr = visit(key, value)
		return shouldContinue && visitErr == nil
	})
	return c.wrapMapError(kind, cmp.Or(err, visitErr))
}

// applyBatch applies the edits in e.batch to one map of c, a new copy of a chain.
func (e *executor) applyBatch(c *Chain, kind MapKind) error {
	if e.batch.Len() == 0 {
		return nil
	}
	return c.wrapMapError(kind, c.roots[kind].Apply(mapLayouts[kind], c.getSource(kind), &e.batch, e.arena))
}

// deleteRange removes the keys from first to last inclusive from one map of c, a new copy of a chain.
func (c *Chain) deleteRange(kind MapKind, first, last []byte, arena *merkle.Arena) error {
	return c.wrapMapError(kind, c.roots[kind].DeleteRange(mapLayouts[kind], c.getSource(kind), first, last, arena))
}

// VerifyPages reads and verifies every page of c that is not in memory.
func (c *Chain) VerifyPages() error {
	for kind := range MapKind(MapKindCount) {
		if err := c.iterateMap(kind, nil, nil, func(_, _ []byte) (bool, error) { return true, nil }); err != nil {
			return err
		}
	}
	return nil
}
