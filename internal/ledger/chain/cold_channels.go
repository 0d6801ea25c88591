package chain

import (
	"cmp"
	"encoding/binary"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// A chain has far more channels than it uses between two checkpoints, so it keeps them
// in two maps. A block writes the fields that it changes to the small recent map. A
// checkpoint moves them to the cold map once enough have accumulated to pay for
// rewriting its pages. See docs/internals/earlier-versions.md#storage.

// coldPagePool holds buffers for one page.
var coldPagePool = sync.Pool{New: func() any { return new([coldPageBytes]byte) }}

func (c *Chain) readColdChannel(peer protocol.ChainID) (Channel, error) {
	if !c.hasColdChannels() {
		return Channel{}, nil
	}
	buffer := coldPagePool.Get().(*[coldPageBytes]byte)
	defer coldPagePool.Put(buffer)
	key := encodeChannelKey(peer)
	encoded, _, err := c.openMap(MapColdChannels).GetFrom(key[:], func(ref merkle.Ref) ([]byte, error) {
		return c.source.ReadPage(c.id, MapColdChannels, ref, buffer[:0])
	})
	return c.decodeLookup(MapColdChannels, encoded, err)
}

func (c *Chain) hasColdChannels() bool { return c.roots[MapColdChannels].Count() > 0 }

// computeRecentChannelLimit returns the most recent channels that a checkpoint leaves
// unmoved. The limit varies with the ID, so that chains with equal traffic reach it at different times.
func computeRecentChannelLimit(id protocol.ChainID, coldCount uint64) uint64 {
	return coldCount/coldPerRecentChannel + uint64(id)%recentChannelSpread
}

// moveRecentChannels moves up to maxMovedChannels of c, a new copy of a chain, to its
// cold map if the recent map exceeds its limit. It continues where the last call stopped.
func (e *executor) moveRecentChannels(c *Chain) error {
	if c.roots[MapRecentChannels].Count() <= computeRecentChannelLimit(c.id, c.roots[MapColdChannels].Count()) {
		return nil
	}
	first := encodeChannelKey(c.state.NextMovedPeer)
	var last []byte
	c.state.NextMovedPeer = 0
	err := c.iterateMap(MapRecentChannels, first[:], nil, func(key, value []byte) (bool, error) {
		if e.batch.Len() == maxMovedChannels {
			c.state.NextMovedPeer = protocol.ChainID(binary.BigEndian.Uint64(key))
			return false, nil
		}
		last = key
		e.batch.Set(key, value)
		return true, nil
	})
	if err != nil {
		return err
	}
	var decodeErr error
	cold, err := c.openMap(MapColdChannels).Merge(&e.batch, func(buffer, value, previous []byte) []byte {
		recent, recentErr := decodeChannel(value)
		older, olderErr := decodeChannel(previous)
		decodeErr = cmp.Or(decodeErr, recentErr, olderErr)
		return recent.fillFrom(older).appendTo(buffer)
	})
	if err = cmp.Or(err, decodeErr); err != nil {
		return c.wrapMapError(MapColdChannels, err)
	}
	c.roots[MapColdChannels] = cold.Embed()
	return c.deleteRange(MapRecentChannels, first[:], last, e.arena)
}
