package rows

import (
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// shardCount makes one step of growth move only a small part of the index.
	shardCount      = 256
	minShardEntries = 8
)

// entry is a chain and its slot in 12 bytes. The zero entry is empty.
type entry struct{ chainLow, chainHigh, slotPlusOne uint32 }

func newEntry(chain protocol.ChainID, slot Slot) entry {
	return entry{uint32(chain), uint32(chain >> 32), uint32(slot) + 1}
}

func (e *entry) getChain() protocol.ChainID {
	return protocol.ChainID(e.chainLow) | protocol.ChainID(e.chainHigh)<<32
}

// getSlot returns NoSlot for an empty entry.
func (e *entry) getSlot() Slot { return Slot(e.slotPlusOne - 1) }

// slotIndex is a hash table with linear probing, whose lookups can be prefetched, unlike those of a Go map.
type slotIndex struct {
	// seeds are random, because users choose chain IDs and could otherwise make them collide.
	seeds  [2]uint64
	shards [shardCount]shard
}

// shard is at most three quarters full.
type shard struct {
	entries   []entry
	usedCount int
}

func newSlotIndex(expectedCount int) slotIndex {
	index := slotIndex{seeds: [2]uint64{rand.Uint64(), rand.Uint64()}}
	for number := range index.shards {
		index.shards[number].entries = make([]entry, minShardEntries+expectedCount/shardCount*3/2)
	}
	return index
}

// locateChain returns the shard of chain, and the entry at which its probing starts.
func (x *slotIndex) locateChain(chain protocol.ChainID) (*shard, int) {
	const goldenRatio = 0x9E3779B97F4A7C15
	high, low := bits.Mul64(uint64(chain)^x.seeds[0], goldenRatio)
	high, low = bits.Mul64(high^low^x.seeds[1], goldenRatio)
	hash := high ^ low
	owner := &x.shards[hash%shardCount]
	position, _ := bits.Mul64(hash, uint64(len(owner.entries)))
	return owner, int(position)
}

// findEntry returns the entry of chain, or the empty one in which it belongs.
func (s *shard) findEntry(chain protocol.ChainID, position int) *entry {
	for {
		if candidate := &s.entries[position]; candidate.getChain() == chain || candidate.slotPlusOne == 0 {
			return candidate
		}
		position++
		if position == len(s.entries) {
			position = 0
		}
	}
}

func (x *slotIndex) prefetchChain(chain protocol.ChainID) {
	owner, position := x.locateChain(chain)
	cpucache.PrefetchValue((*[4]entry)(owner.entries[min(position, len(owner.entries)-4):]))
}

func (x *slotIndex) findSlot(chain protocol.ChainID) Slot {
	owner, position := x.locateChain(chain)
	return owner.findEntry(chain, position).getSlot()
}

// insertSlot returns false, and changes nothing, if chain is present.
func (x *slotIndex) insertSlot(chain protocol.ChainID, slot Slot) bool {
	owner, position := x.locateChain(chain)
	target := owner.findEntry(chain, position)
	if target.slotPlusOne != 0 {
		return false
	}
	*target = newEntry(chain, slot)
	owner.usedCount++
	if 4*owner.usedCount > 3*len(owner.entries) {
		x.growShard(owner)
	}
	return true
}

// stageSlot appends chain to the start of its shard. The index is not usable until insertStaged. Those writes are
// sequential, and then stay within one shard, whereas each insertSlot in a large index misses the cache and the TLB.
func (x *slotIndex) stageSlot(chain protocol.ChainID, slot Slot) {
	owner, _ := x.locateChain(chain)
	if owner.usedCount == len(owner.entries) {
		owner.entries = append(owner.entries, entry{})
	}
	owner.entries[owner.usedCount] = newEntry(chain, slot)
	owner.usedCount++
}

// insertStaged panics if a chain was staged twice.
func (x *slotIndex) insertStaged() {
	var staged []entry
	for number := range x.shards {
		owner := &x.shards[number]
		staged = append(staged[:0], owner.entries[:owner.usedCount]...)
		clear(owner.entries)
		owner.usedCount = 0
		for index := range staged {
			if chain := staged[index].getChain(); !x.insertSlot(chain, staged[index].getSlot()) {
				panic(fmt.Sprintf("rows: chain %d is loaded twice", chain))
			}
		}
	}
}

func (x *slotIndex) growShard(owner *shard) {
	previous := owner.entries
	owner.entries = make([]entry, len(previous)*3/2)
	for _, moved := range previous {
		if moved.slotPlusOne != 0 {
			_, position := x.locateChain(moved.getChain())
			*owner.findEntry(moved.getChain(), position) = moved
		}
	}
}
